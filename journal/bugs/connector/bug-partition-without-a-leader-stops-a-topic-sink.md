# A partition without a leader stopped a topic sink, or had it write a page twice

`partition_without_a_leader_stops_a_topic_sink` and `cursors_without_a_leader_double_a_page`.

**Who found it.** An independent tester.

**How it showed.** One of several brokers was killed under load. If it had a partition of the sink's topic, the sink asked for a `refill`, which lost over 1,000 turns. If it had the cursors, a reader got 80 turns twice.

**The cause.** The commit's marker for that partition was dropped, and the run ended. The next run fenced the producer, which wipes out the coordinator's decision, and then failed on the same partition. No later run knew that the page was committed.

**The fix.** A run asks every partition before it fences. If the transaction hangs anywhere, the run first notes the decision in the part's consumer group, where a later run finds it.

**What it left.** The mending is a transaction too, and [could be aborted](bug-too-few-replicas-abort-a-committed-page.md).

**The cost.** One more question to each broker when a part is claimed. While a partition has no leader, a dead owner's open transaction lasts until its time-out.

**Test.** `TestPageThatWasCommittedWithoutALeaderCountsOnce`, and the tester's scripts.
