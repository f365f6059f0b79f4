# A sink's topic that got more partitions kept erased actors

`grown_topic_keeps_erased_actors`.

**Who found it.** An independent tester.

**How it showed.** After a topic grew from 2 partitions to 6, 28 of 40 erased actors stayed in it, even after a refill.

**The cause.** A tombstone went to the partition that its key now had, and compaction works within one.

**The fix.** A cursor has the number of partitions in a header, and the sink stops and asks if that changes. `refill` writes each tombstone where the record is. A cursor of 79a1140c has no number, so a topic that grew before the upgrade needs a refill that nothing asks for.

**Test.** `TestTopicThatGrowsStopsTheSinkAndIsEmptiedInEachPartition`, and the tester's script on real processes.

**Cost.** More partitions take a refill.
