# A snapshot ended a replica's doubt

`snapshot_ends_doubt`

**How it showed.** A node that was back called itself caught up as soon as it had installed a snapshot, although it lacked all that was committed during the copy.

**Cause.** The doubt was a field of the replica, and installing a snapshot opens the replica anew.

**Fix.** The time of the doubt is the store's, and each replica must have [evidence](bug-unreachable-replica-counts-as-whole.md) from after it. One that has just been opened has none.
A learner's snapshot does not make its node behind, since only the shards that the table lists for a node are looked at.

**Test.** `TestBugSnapshotEndsDoubt`.

**Cost.** The count of under-replicated shards reaches zero later, when it is true.
