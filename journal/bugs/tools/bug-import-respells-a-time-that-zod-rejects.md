# An import respelt a time, and zod rejected it

**Found by** an independent tester: `import_respells_a_time_that_zod_rejects`.

**How it showed.** With `z.iso.datetime({ precision: 3 })`, a cell that ended in `.120Z` was refused. The checks of a worker's cells had brought that.

**Cause.** The time was written anew, without its last zeros, as it is for Go.

**Fix.** A worker gets the cell as it stands if it is RFC 3339, or lacks only the seconds. Other spellings, and the times of Go's messages, are written anew as before.

**Test.** `TestAWorkersCellsAreCheckedAndNeverLeftToADefault`.

**Cost.** None.
