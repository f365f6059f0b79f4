# A source without an offset passed over dropped records in silence

`expired_offsets_hide_dropped_records`.

**Who found it.** An independent tester.

**How it showed.** After an outage longer than the retention, an actor had the records 1 and 4, and the source was ready. A partition that had always been quiet did the same.

**The cause.** No offset was taken for a new source, and Kafka deletes an idle group's offsets after a week.

**The fix.** A source keeps an entry for every partition in a compacted topic, from before it sends anything. `ends.partitions` alone works out where it stands, from that and the group. A partition that is younger than the source must be read from offset 0. One for which 79a1140c left no offset begins at its oldest record, since nothing says more.

**Test.** `TestDroppedRecordsStopASourceThatHasNoOffsetForThem`, `TestSourceAndSinksGoOnWhereTheLastReleaseStopped`, and the tester's script on real processes.

**Cost.** Each source has a topic of its own, and writes to it once for each commit. To delete the group no longer has the topic read again.
