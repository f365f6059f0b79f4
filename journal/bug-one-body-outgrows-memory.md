# One body can decode to more than a node's `--memory`

`one_body_outgrows_memory`. **Open.** It is what [`bodies_swell_past_memory`](bug-bodies-swell-past-memory.md) left. It breaks P82, and gives no wrong answer.

**How it shows.** In `TestBugOneBodyOutgrowsMemory` a message has a list of structs of 1 KiB. A body of 791 KiB, with `{}` for each, takes 263 MiB on a node of 256.
The largest body has 350,000 elements, so each byte of an element can cost a third of a megabyte. By reading, mail and states can swell likewise, and are charged only by their length.

**Cause.** The host claims what a body will take, but lets one turn through whatever it claims, or that turn could never run.

**Why it is not fixed.** To refuse a body for its claim would refuse sound ones: the estimate counts every value of every list at the size of the type's largest element.
The verdict would also depend on the `--memory` of whichever node hosts the actor. An exact count needs a walk of the body beside its type, and says nothing of unmarshalers. That was not built.

**Meanwhile.** Keep the elements of a message's lists and maps small, or give `--memory` room for 350,000 of the largest.
