# A scan paid for deleted items

`scan_pays_for_deleted_items`. Fixed.

**Who found it.** One of our testers.

**How it showed.** 500,000 jobs had passed through a collection that was used as a queue. A turn that took the first job 100 times then overran, on every try.

**The cause.** The store steps over deleted rows until a compaction drops them, and each scan began before them all. A turn that fails writes nothing, so no compaction came.

**The fix.** An activation remembers the empty ranges that its last eight scans began with (`internal/journal/gaps.go`), and a scan from within one begins at its end. A turn that puts an item there shortens it.

**Tests.** `TestBugScanPaysForDeletedItems`, and `TestScansMissNothingThatIsPutWhereItemsWereDeleted`, which compares with a map. On real nodes that turn now takes 85 ms.

**Cost.** 16 bytes more for each actor in memory, and up to 16 keys for one that scans.

**What is left.** The first scan after an activation still pays, about 0.2 µs for each deleted item. So does a client's listing. Deleted items after the first that a scan finds were [mended later](../values/bug-urgent-job-makes-a-queue-overrun.md).
