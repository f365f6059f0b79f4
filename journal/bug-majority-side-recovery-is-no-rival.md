# If both sides of an uneven cut are recovered, the smaller one wins

`majority_side_recovery_is_no_rival`. It is open, and breaks P9, P13 and P41.

**Who found it.** One of our testers.

**How it shows.** Five nodes are cut three from two, and against the documents `recover` is confirmed on both sides. The three acknowledge 30 payments. After the heal they stop for good, as removed,
and the two answer without any of the 30. [Both sides should refuse](bug-recovered-on-both-sides.md), as they do if six nodes are cut in halves. Earlier releases are no better.

**The cause.** The three have the directory's majority, so their plan restarts only shards and leaves the lineage as it is. A table of lineage zero has no rivals, so they take the pair's for a later one.

**Test.** `TestBugMajoritySideRecoveryIsNoRival` is expected to fail.
