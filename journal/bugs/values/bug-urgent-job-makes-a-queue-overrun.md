# One job at the front made a queue's turns overrun again

`urgent_job_makes_a_queue_overrun`. Fixed.

**Who found it.** One of our testers.

**How it showed.** 500,000 jobs had passed through a queue, and one was then put at its front. A turn that took the first job 100 times overran, on every try.

**The cause.** A scan [skipped known gaps](../clients/bug-scan-pays-for-deleted-items.md) only before its first item. The deleted rows now lay after that.

**The fix.** A scan also notes a gap between two items, if the store took 256 steps or more to cross it. It passes over every known gap, wherever that lies.

**Tests.** `TestBugUrgentJobMakesAQueueOverrun`, and `TestScansMissNothingBetweenLongRunsOfDeletedItems`, which compares with a map.

**Cost.** An actor that scans keeps up to 32 gaps, not 8. A scan opens an iterator after each gap, and reads a counter for each row.

**What is left.** The first scan after an activation pays, as does the first after an item is put into a gap. With more than 32 such gaps, every scan paid for the rest, which was [mended later](../handlers/bug-scan-pays-between-many-items.md).
