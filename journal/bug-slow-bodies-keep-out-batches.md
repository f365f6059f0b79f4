# One token's slow bodies keep out other tokens' large batches

`slow_bodies_keep_out_batches`. **Open.**

**How it shows.** A token that may send begins 200 bodies on a node of 256 MiB, and ends none. Another token's batch of 4 MiB gets 429 there for as long as that
lasts, which is five minutes at a time. `TestBugSlowBodiesKeepOutBatches` shows it.

**The cause.** A token may hold three quarters of the budget for requests with large ones, and three quarters of the rest with small ones. That leaves a sixteenth,
which is 1.5 MiB there, and nothing is ever taken back.

**Considered, and not built.** No fixed share will do, since one legal batch takes two thirds of that budget. The likely fix is to end requests of the token that holds most, as
[seats](bug-strangers-keep-their-places.md) do for connections. It must also end those that wait for a predecessor, which hold their bodies as long.
