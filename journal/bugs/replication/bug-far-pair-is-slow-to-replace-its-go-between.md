# Far nodes are slow to replace a go-between

`far_pair_is_slow_to_replace_its_go_between`.

**Who found it.** One of our testers.

**How it showed.** With keys, round trips of 250 ms and a cut link, a pause of the go-between stopped the shards that it shared with both ends for 19 s to over 35.

**The cause.** A search gave up 4 s after its last question, but with keys it needs 17 round trips, so it was begun again and again. And a spare that was already known was not used.

**The fix.** In part. A search waits for 19 round trips more. The spare is tried first, and after a tunnel the nearer paths are not tried before the search, since they were being tried all along. In eleven runs of the script the longest wait was then about 6 s in three, 13 to 15 s in five, and 19, 23 and 33 s in the others, on busy cores.
Four of those runs also gave up on a go-between as soon as gossip did. That made no clear difference, and was not kept.

**Test.** `TestBugFarSearchEndsTooSoon` and `TestBugSpareGoBetweenWaitsForASearch`. `TestBugFarPairIsSlowToReplaceItsGoBetween` is expected to fail.

**Cost.** A search that finds nothing lasts longer on a far network.

**What is left.** It is **open**. The hung go-between's handshake is awaited for up to 4.8 s, as any far one is. Without a spare a search then takes over 4 s, and a connection and an election follow. We did not trace the longest runs.
