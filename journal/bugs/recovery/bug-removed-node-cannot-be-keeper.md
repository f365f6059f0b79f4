# A recovery started a shard empty, though a running node had it

`removed_node_cannot_be_keeper`

**How it showed.** A node was removed while it was down. All three replicas that its shard had afterwards were lost, and the operator brought the node back with the last copy.
The plan named it as unusable, and the shard restarted with nothing.

**Cause.** Only a member could be a keeper, and a disk that had lost its seat never got one again.

**Fix.** A removed node whose replica goes further than any member's becomes the keeper, and the same write to the table gives it a seat (`Table.Salvage`). It wins no tie, and does not count towards
any majority while the plan is made. As before, an operator must `vouch` for it first. The plan lists it under `readmit`.

**What is left.** The plan still names a disk as unusable if another node has taken its name. A removed node [leads a recovery](bug-recovery-prefers-a-copy.md#the-third-row-and-a-copys-table) only after a vouch, and with no member in reach.

**Tests.** `TestBugRemovedNodeCannotBeKeeper`, `TestSalvageSeatsARemovedNodeOnlyIfItHasMore`.

**Cost.** A disk that one recovery gave up can be taken back by a later one that has nothing better. As a member it then deletes its other old replicas, and the plan says to copy it first.
