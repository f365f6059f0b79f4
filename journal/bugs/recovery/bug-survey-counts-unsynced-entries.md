# A survivor offered a forced recovery entries that it had not synced

`survey_counts_unsynced_entries`.

**Who found it.** A test, written while [listing all that leaves a node before a sync](../../../internal/replication/unsynced.go). It was not seen on real processes.

**How it showed.** A leader with a slow disk answers a write that its followers have synced. Asked what it holds, it counted that entry. After a kill its log was shorter.

**The cause.** `keelhaul recover` keeps the survivor with the longest log, and gives the others up. The survey read each log's end from memory. So a survivor whose
disk had stalled could be kept for entries that a kill then took, in place of one that had synced them.

**The fix.** `Store.Holdings` waits until all that it lists is synced.

**Test.** `TestBugSurveyCountsUnsyncedEntries`, and "sync before the answer to a survey" in `make sabotage`.

**Cost.** One sync for each survey. A node whose disk has stalled does not answer one until that ends.
