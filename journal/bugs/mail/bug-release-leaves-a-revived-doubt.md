# No release freed doubtful mail that its receiver's recovery had parked again

`release_leaves_a_revived_doubt`.

**Who found it.** An independent tester, by reading, beside [a like fault of plain news](bug-release-leaves-revived-news-parked.md).

**How it showed.** Mail was parked for being like listed mail, and a release applied it. Its receiver was then recovered to when it was parked. It stayed so through the next release, and its route waited. A retry gave its calls new keys, so they were paid twice.

**The cause.** A doubt ended only when the sender asked about that very piece, and this sender had deleted it as delivered.

**The fix.** The receiver cannot just apply a piece that its sender is past, since the lost turn may have been a skip, or a retry with new keys. A sender already noted a skip beforehand, and now notes such a retry too.
The receiver's scan finds the parked pieces that were delivered with no such note. A release or a retry gives those their ordinary turn. The others need the operator's verdict again,
as do those of which the sender may lack the note: they were parked before cluster version 12, or the sender has lost mail of that route since.

**Test.** `TestBugReleaseLeavesARevivedDoubt`, `TestRevivedMailIsAppliedByAReleaseUnlessItWasJudged` and `TestRevivedMailStaysParkedIfItsSenderHasNoNotes`.

**Cost.** Cluster version 12: a flag in a parked message, a question, and a row for each piece that is revived. A retry that gives new keys waits for a commit on the sender's shard, and is refused while either end scans.

**Later.** That fix is gone: no release applies such mail. See [journal 320](../../decisions/320-mail-waits-for-a-release.md) and `TestMailThatARecoveryFindsParkedNeedsANewVerdict`.
