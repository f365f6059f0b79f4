# No release freed news that its receiver's recovery had parked again

`release_leaves_revived_news_parked`.

**Who found it.** An independent tester. No release had it.

**How it showed.** News was parked, released and applied. Its receiver was then recovered to when it was parked. It stayed so through two more releases, and later mail on its route waited behind it.

**The cause.** [An attempt at another bug](bug-shared-work-with-another-body-repeats.md) parked all mail of recovered shards until the release. A doubt ends when the sender asks about that very piece, and this sender had deleted it as delivered.

**The fix.** That attempt was undone, so mail that is like nothing on a list of traced mail is applied at once. Mail that is parked for a doubt [had this fault too](bug-release-leaves-a-revived-doubt.md).

**Test.** `TestBugReleaseLeavesRevivedNewsParked`, which failed before.

**Later.** That mail is parked again, with another answer to this harm: see [journal 320](../../decisions/320-mail-waits-for-a-release.md).
