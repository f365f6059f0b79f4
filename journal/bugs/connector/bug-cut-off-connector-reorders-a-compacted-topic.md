# A cut-off connector applied a compacted topic's old records after the newest

`cut_off_connector_reorders_a_compacted_topic`.

**Who found it.** An independent tester.

**How it showed.** One connector held the records 2, 3 and 4 of a key. The broker compacted two away, another connector applied 4, and the cut healed: 1, 4, 2, 3.

**The cause.** Order rested on all members reading the same records, and a member went on sending those of a partition that it had lost.

**The fix.** In part. On a compacted topic a member writes to the cluster only within 4 s of a heartbeat that its group took, and ends its run if it loses a partition with unanswered records. Its connections discard their unsent bytes when they close. That covers a cut and a pause of the connector. A request that a paused node or a proxy already holds needed [a fence in the cluster](bug-paused-node-reorders-a-compacted-topic.md).

**Test.** `TestConnectorSendsNothingThatItHeldOfACompactedPartitionThatItHasLost`, and the tester's script on real processes.

**Cost.** Such a source sends nothing while its group's coordinator is away, and a rebalance may restart it.
