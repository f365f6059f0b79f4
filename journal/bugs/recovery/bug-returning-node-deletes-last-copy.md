# A node that came back deleted the last copy of a shard

`returning_node_deletes_last_copy`

**How it showed.** A node was away while its replica was rebuilt elsewhere. All three replicas were then lost, and the operator brought
the node back. It deleted its replica within seconds, and `recover` started the shard empty.

**Cause.** A node deleted a replica on the word of the table. The table says where a shard went. It does not say that the shard is still
there, nor that the replicas there know of the change for good. [Two](../replication/bug-kill-after-move-ends-shard.md) [more](bug-dropped-voter-cannot-be-recovered.md) bugs had this cause.

**Fix.** The table now only names the nodes to ask (`internal/directory/tidy.go`). A replica or a remnant is deleted once the shard has its full number of
voters, and every one of them has answered that it votes in the shard, by a descriptor at least as new as the table's. Each fsyncs before it answers.
We ask all, and not a majority, since a spare copy is worth most when a voter is missing.

Three relatives are mended too:

- A disk that has lost its seat deletes nothing. One that a recovery had given up used to wipe its replicas on hearing of that recovery.
- A silent node that no longer votes may still have more than the keeper. So if a shard restarts empty, or from an outdated or damaged replica, the plan
  gives up every silent node, and their disks stay as they are.
- A survey could miss replicas that were not open yet, or were being replaced, and plan an empty restart. It now fails or waits.

**Tests.** `TestBugReturningNodeDeletesLastCopy`, `TestDiskThatARecoveryGaveUpKeepsItsRows`, `TestSalvageGivesUpWhoeverMayHaveMoreThanTheKeeper`.

**Cost.** A new call between nodes. A move takes one more call and one more fsync on each voter, off the path of turns; not measured. A replica that has moved away
keeps its room for as long as its shard has a voter down. If it also missed a split, the upper half cannot be placed on that node meanwhile.

**Attacked.** An independent reviewer found that the last copy was of no use on [a node that had been removed](bug-removed-node-cannot-be-keeper.md), which is fixed.
`TestDrawnRecoveriesLoseOnlyWhatTheirPlansSay` loses nodes under load while shards split and move, reboots the survivors, and brings the lost ones back with their own disks, older ones or none. Its flag `-recoveries` draws more stories.
