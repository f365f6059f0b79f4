# `resume` with a later backup's time skipped lost records

`resume_by_a_later_backup_skips_lost_records`.

**Who found it.** An independent tester.

**How it showed.** A restored cluster was backed up and restored again before its source was resumed. Given the second backup's time, `resume` left out what the first restore had lost.

**The cause.** The trail is true only of the history that the source fed, and nothing said when that had ended.

**The fix.** From cluster version 12 each restore or recovery has a date of its own among those of the holds, which backups carry. `GET /v1/cluster` gives them as `breaks_ms`, and the ledger has those of the source's history. `resume` refuses a time that may be after the first that the ledger lacks.

**What is left.** Restores and recoveries before cluster version 12 have no date, and only 16 dates are kept.

**Test.** `TestResumeRefusesTheTimeOfABackupThatLackedRecordsAlready` and `TestEachBreakUnderOneHoldHasADateAndMovesNoDeadline`.

**Cost.** After two restores in a row, the time must be a minute before the first. If only a connector of 79a1140c has run since an earlier restore at version 12, `resume` asks for a time before that one, or `oldest`.

**Since.** A time is refused if a restore may have no date. See [336](../../decisions/336-sources-that-do-not-guess.md).
