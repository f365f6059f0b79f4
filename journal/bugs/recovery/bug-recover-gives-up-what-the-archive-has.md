# `recover` gave up turns that the archive had

`recover_gives_up_what_the_archive_has`

**Who found it.** An independent tester.

**How it showed.** The only survivor had been down for a while. The recovery kept 0 of 40 turns, all of which were in the archive, and its plan had no word of that.

**The cause.** It never read the archive.

**The fix.** The plan compares each restarted shard with the newest record, names the cut to restore, and is refused without `--drop-archived-turns`. If the archive cannot be read, the plan and its code say so. The other side of a cut that still archives is ahead too, so the same rule covers it.

**Test.** `TestARecoveryAsksTheArchive`.

**Cost.** It counts entries, so it also refuses where the archive is ahead only by its ticks. The entries are not replayed.
