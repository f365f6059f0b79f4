# One body can decode to more than a node's `--memory`

`one_body_outgrows_memory`. **Open.** It is what [`bodies_swell_past_memory`](bug-bodies-swell-past-memory.md) left. It breaks P82, and gives no wrong answer.

**How it shows.** In `TestBugOneBodyOutgrowsMemory` a message has a list of structs of 1 KiB. A body of 791 KiB, with `{}` for each, takes 263 MiB on a node of 256.
The largest body has 350,000 elements, so each byte of an element can cost a third of a megabyte. By reading, mail and states can swell likewise, and are charged only by their length.

**Cause.** The host claims what a body will take, but lets one turn through whatever it claims, or that turn could never run.

**Why it is not fixed.** To refuse a body for its claim would refuse sound ones: the estimate counts every value of every list at the size of the type's largest element.
The verdict would also depend on the `--memory` of whichever node hosts the actor. An exact count needs a walk of the body beside its type, and says nothing of unmarshalers.

**Tried, and not kept.** The host answered 400 to a client's body that would swell by more than twice the workspace, which is 48 MiB on a node of 256. We built that with each of two counts, and sent these bodies once to such a node.
Today all four get 200.

| Body | Its elements take | By the estimate | By a walk beside the type |
|---|---|---|---|
| One large struct, and 100,000 `int32` | 0.4 MiB | refused, as 97 MiB | 200 |
| 100,000 `null` in the list of pointers | 0.8 MiB | refused, as 97 MiB | 200 |
| 60,000 large structs | 59 MiB | refused | refused |
| The same, in a field with its own `UnmarshalJSON` | 59 MiB | not sent | 200, and all were decoded |

The estimate refuses harmless bodies. The walk makes the test pass, but any unmarshaler gets past it, and mail is not looked at. It also gives a final 400 to a body that is applied today,
and that a host with more `--memory` would still apply: a caller could be told that a message is invalid while an earlier try of it succeeds elsewhere (by reading; not run).
To refuse work that succeeds today, and still not keep P82, is worse than the bug. A limit that is the same on every node would avoid the two verdicts, but would refuse such bodies on large nodes too.

**Meanwhile.** Keep the elements of a message's lists and maps small, or give `--memory` room for 350,000 of the largest.
