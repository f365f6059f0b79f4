# One token's slow bodies kept out other tokens' large batches

`slow_bodies_keep_out_batches`

**How it showed.** A token that may send began 200 bodies on a node of 256 MiB, and ended none. Another token's batch of 4 MiB got 429 there for as long as that
lasted, which is five minutes at a time.

**Cause.** A token may hold three quarters of the budget for requests with large ones, and three quarters of the rest with small ones. That left a sixteenth,
and nothing was ever taken back. No fixed share will do, since one legal batch takes two thirds of that budget.

**Fix** ([`shares.go`](../../../internal/gateway/shares.go)). When a token is refused while another holds more than it would have, room is kept for its next try, for 15 s.
Tokens that hold more may not grow into that room. Their bodies that have been arriving for over a second are ended with 429, the newest first, and only as many as it takes.
Nothing waits, so nothing can deadlock. Room is never taken for a token that would hold as much as the other, so two cannot end each other's bodies in turn.

A send that waits for a predecessor holds its body too, and cannot be called back from its host. So while a token holds over an eighth of the budget,
its new sends with `after` have at most 10 s. Answers that are not read were already given up after 30 s.

**Tests.** `TestBugSlowBodiesKeepOutBatches`. `TestATokenThatHoldsMoreMakesRoomForAnother` has a greedy token that renews its requests at once, in three ways.
`TestTwoTokensWithLargeSlowBatchesBothGetThrough`.

**Cost.** The refused caller must retry, a few times if the node was quite full. A heavy token's slow upload can be ended, and its chains get their answer after 10 s, even if it allowed more.
A token is sure of an equal share, and no more. Beside one greedy token that is a batch of about 10 MiB at `--memory 256MiB`, and of the full 16 MiB from about 450 MiB up.

**Considered.** To end the waiting sends too. The router keeps their bodies until the host answers, so that would have freed the count and not the memory.

**Attacked.** By reading only. A body that is ended just as its last byte comes is refused before anything is sent on. Room is kept for 15 s after the last refusal, even once its token has been served.
