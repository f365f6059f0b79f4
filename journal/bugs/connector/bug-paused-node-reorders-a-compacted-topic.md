# A paused node applied a compacted topic's old record after the newest

`paused_node_reorders_a_compacted_topic`. Fixed, from cluster version 12.

**Who found it.** A review of [the fix for a cut-off connector](bug-cut-off-connector-reorders-a-compacted-topic.md).

**How it showed.** A proxy held the request with a key's first record. The broker compacted that record away, another connector applied the key's later ones, and then the held request was applied too.

**The cause.** Nothing in the cluster told a partition's earlier owner from its present one.

**The fix.** Each assignment of a compacted partition has an epoch, which its sends carry as their *producer*. An actor stores the highest with its turn, and answers a new send of a lower one with 409 `conflict`.
The epoch is where the source's bookmarks topic ends once the assignment is written there. The group's generation would not do, since it starts again when the group is deleted.
Nor would a record's offset: later records may pass one that is too early.

**Test.** `TestBugPausedNodeReordersACompactedTopic`, with a real broker. `TestActorRefusesAProducersEarlierEpochs` tries single sends and batches at each node, through restarts and an erasure.

**Cost.** One small row, kept for good, for each actor and partition of such a source, and a look at it for each send. Its batches go as JSON, since a binary frame has no field for a producer. The speed was not measured.
The connector's lease stays, for clusters before version 12.
