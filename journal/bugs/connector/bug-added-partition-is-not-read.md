# A new partition went unread for five minutes

`added_partition_is_not_read`.

**Who found it.** An independent tester.

**How it showed.** Its record was applied after 295 s, while the source was ready.

**The cause.** The Kafka client read metadata every five minutes.

**The fix.** It does every 5 s.

**Test.** `TestPartitionThatIsAddedIsRead`, and the tester's script on real processes.

**Cost.** Those requests.
