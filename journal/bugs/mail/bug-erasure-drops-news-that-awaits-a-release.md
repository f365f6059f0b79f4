# An erasure dropped new mail that only awaited a release

`erasure_drops_news_that_awaits_a_release`.

**Who found it.** An independent tester. No release had it.

**How it showed.** After a recovery that forgot some mail, a recovered shard mailed an unrelated actor, which was erased before the release. The mail never had a turn, and no list showed it.

**The cause.** [An attempt at another bug](bug-shared-work-with-another-body-repeats.md) parked all mail of recovered shards until the release. An erasure takes an actor's parked messages with it.

**The fix.** That attempt was undone, so mail that is like nothing on a list of traced mail is applied at once. Mail that is parked for a doubt still goes with an erasure.

**Test.** `TestBugErasureDropsNewsThatAwaitsARelease`, which failed before.

**Later.** That mail is parked again, with another answer to this harm: see [journal 320](../../decisions/320-mail-waits-for-a-release.md).
