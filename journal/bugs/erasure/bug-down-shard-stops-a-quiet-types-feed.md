# A shard that was down stopped a quiet type's feed on the others

`down_shard_stops_a_quiet_types_feed`.

**Who found it.** An independent tester.

**How it showed.** Behind two million turns of another type, a turn on a sound shard never came. Every answer was the other shard's 503.

**The cause.** An empty page returned the failure, and so threw away the turns that it had passed.

**The fix.** [A page keeps its progress](bug-quiet-types-feed-gets-503-for-good.md). It also reads the shards that are known to have turns when silent ones have taken up all of its questions.

**Test.** `TestPageKeepsItsProgressPastOtherTypes` and `TestManySilentShardsHideNoSoundOne`.

**Cost.** While a shard is down, a reader may get empty pages where it got 503.
