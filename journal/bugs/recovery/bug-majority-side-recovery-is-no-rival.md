# If both sides of an uneven cut are recovered, the smaller one wins

`majority_side_recovery_is_no_rival`. It is open, and breaks P9, P13 and P41.

**Who found it.** One of our testers.

**How it shows.** Five nodes are cut three from two, and against the documents `recover` is confirmed on both sides. The three acknowledge 30 payments. After the heal they stop for good, as removed,
and the two answer without any of the 30. [Both sides should refuse](bug-recovered-on-both-sides.md), as they do if six nodes are cut in halves. Earlier releases are no better.

**The cause.** The three have the directory's majority, so their plan restarts only shards and leaves the lineage as it is. A table of lineage zero has no rivals, so they take the pair's for a later one.

**The attempt.** We had every plan that gives up a node restart the directory too, and so raise the lineage. On real processes all five nodes then refused after the heal, and the three served once the two were stopped.
But it harms a sound recovery of a few shards, since for a moment the directory has the coordinator as its only replica. On seven simulated nodes we cut the coordinator's power 50 ms after such a recovery.
Without the change a newcomer was admitted afterwards in five runs of five, and with it in none. Three tests failed too, which expect such a plan to leave the directory alone. It was not kept.

`recover` cannot refuse instead: each side sees just what it would see if the other were gone for good.
Running nodes could take [a missed restart](bug-unforced-recovery-escapes-the-set-aside-check.md) for a rival. That was not built: rules like it [stopped sound recoveries](bug-abandoned-recovery-takes-the-cluster-back.md).

**Test.** `TestBugMajoritySideRecoveryIsNoRival` is expected to fail.

**Later.** Fixed since: [every recovery founds a history](../../decisions/194-every-recovery-founds-a-history.md).
