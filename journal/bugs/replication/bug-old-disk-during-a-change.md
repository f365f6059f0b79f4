# An old disk lost a turn that was committed as its shard changed replicas

`old_disk_during_a_change`. After a reboot a replica [asks the others](bug-snapshot-during-a-cut.md) for their logs, and votes for none that is behind.
It ignored the log of a replica that could not be elected, since to insist on that would leave the group without a leader. Yet such a replica could be the only other one with a turn:

| Who had the turn | The fix |
| --- | --- |
| A newcomer that did not yet know of its promotion. | It is sent no entry beyond the promotion until that is in force, and saves the commit index with those entries. |
| A voter that knew of its removal. | It answers for what it knows to be committed, and is sent no entry beyond its removal. |
| A voter whose removal a new leader inherited, and committed along with later entries. | That leader commits one more entry, with the remaining voters, before it serves. |

The tests are in `internal/replication/old_disk_test.go`. Without the fix each elects a leader that lacks an acknowledged write.

**The cost.** For one round trip of each move, the replica that comes or goes gets no new entries. A failover in the middle of a move or a split takes
one more commit. The answer to a recall has lost a field.

To have such a replica hand its log to the voters was considered. It needs a second way to write a log, beside Raft's.

**Attacked.** A [swap of voters](../cluster/bug-zone-lost-during-move.md) holds back no entries from the two replicas, as a single change does. It need not, since each of its quorums has a majority of the old voters and of the new.
`TestOldDiskAtEitherEndOfASwap` takes the leader's disk back after a write at each end of a swap, in 24 arrangements of who missed what. None lost the write.
