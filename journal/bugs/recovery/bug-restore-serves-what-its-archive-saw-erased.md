# A restore served what its archive had seen erased

`restore_serves_what_its_archive_saw_erased`

**Who found it.** An independent tester.

**How it showed.** `restore --at` and `promote --at` went back before an erasure, and served the erased address.

**The cause.** Both stopped reading at their cut.

**The fix.** Both commands read on first, and open nothing until the operator chooses `--later-erasures repeat` or `undo`. The erasure may be the mistake, so neither is the default.

**What failed on the way.** To open the cluster with only those actors closed was not built. It needs a row that reads, lists, indexes, the feed, mail and timers all heed.

**Test.** `TestNoCutUndoesAnErasureUnasked`.

**Cost.** They read the log after the cut, so `promote --at` needs the bucket on the operator's machine. The rule is in the commands, and not in `POST /v1/standby/promote` or in a backup from `archive extract`. Repeated erasures follow the opening, so a client that is already there can read those actors for that moment.
