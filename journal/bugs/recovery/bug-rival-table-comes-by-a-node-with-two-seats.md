# One recovered side took the other's table, and deleted its own replicas

`rival_table_comes_by_a_node_with_two_seats`. It broke P15.

**Who found it.** One of our testers, attacking [the refusal of two recovered sides](bug-recovered-on-both-sides.md).

**How it showed.** Six nodes, one of them drained, were cut in two, and both halves were recovered. After the heal both refused, as they should. The operator stopped one side.
The other had lost 22 of its 32 shards, with their turns from before the cut too.

**The cause.** A table was checked for being a rival's only if it came from a node without a seat. But a plan leaves their seats to silent members that had nothing of a lost shard, so the drained node had a seat on both sides.
Its rows were taken as a difference, unchecked. They put the shards on the other side, whose voters confirmed that they had them, and the replicas were deleted.

**The fix.** The exception is gone. In a cluster that has been recovered by force, a newer table is fetched whole and checked, whoever has it.
A node logs a peer that has a rival's, and no longer takes that peer's versions for news, since they would drown those of its own side.
Nodes with two seats also count towards the rival's quorum, and are named in the refusal.

**Test.** `TestBugRivalTableComesByANodeWithTwoSeats`.

**Cost.** No format changes, and nothing in a cluster whose directory was never recovered. In one that was, each change of the table costs each node a second call, which brings all the rows, for good.
We measured a change of one row, three times, on one core of a busy machine and with no network. The time is for encoding, decoding and checking it.

| Nodes | Shards | The difference | The whole table |
| --- | --- | --- | --- |
| 3 | 8 | 56 bytes, 6 to 21 µs | 593 bytes, 18 to 45 µs |
| 30 | 256 | 55 bytes, 0.08 to 0.14 ms | 12.6 kB, 0.54 to 0.57 ms |
| 300 | 4,096 | 55 bytes, 1.3 to 1.9 ms | 190 kB, 11 to 12 ms |

So at 300 nodes a version that every node pulls moves 57 MB in all. A node that is behind skips to the latest version. What is written to its disk is still only the difference.

**Limits.** A node of an earlier release still takes such rows. A node that has two seats keeps the table that it has, so it is of no use to the other side until it is removed there and joins with an empty folder.
