# A refused small copy stopped a shard

`refused_small_copy_stops_a_shard`. Fixed. It was a regression of 179524ea.

**Who found it.** An independent tester.

**How it showed.** A node returned with 4 MiB of 256 free, and needed copies of 400 KB. Then another node died. Reads of 7 actors in 16 got 503, and still did for 28 s after room was made.

**The cause.** [Every copy had to leave the floor free](../replication/bug-lagging-replica-fills-its-disk.md), even if its shard had no majority without it. And a refusal stood for 30 s, with no new measurement.

**The fix.** A small copy that its sender calls urgent leaves only the log its next segment, which is a quarter of the floor. A refused small copy's size is kept, and each new offer is taken if that fits.

**A failed attempt.** With half of the floor, the tester's copies were still refused.

**Test.** `TestNeededCopiesSpareTheirNodeAndComeOnceThereIsRoom` and `TestOnlyAnUrgentCopyGoesBelowTheFloor`.

**Cost.** Such a node comes nearer to a full disk. A sender calls all of its copies urgent while any is awaited. A shard whose copy does not fit even so waits for room.
