# After a split, routing recursed until the stack overflowed

`stale_split_recurses`

**How it showed.** A read, which must never block, ran for 2 s while its stack grew by hundreds of MiB.

**Cause.** While a node's table lacks a split, both halves share one route. A call for the lower half, whose host was known but
out of direct reach, ended the search and was routed again. But first the queued call for the upper half was, which failed at
once, cleared the route and began a new search. The first call ended that one too, each time deeper in the stack.

**Fix.** A call that finds its host among the peers is tried there, and not routed again. If that fails the peer's word is
doubted, so each round uses up one claim.

**Test.** `TestBugStaleSplitRecurses`. **Cost.** None.

**Attacked.** An independent reviewer read the fix for loops and hangs, found none, and saw its test fail with the fix undone.
