# Old disks that wrote one record passed for the original

`old_disks_that_write_one_record_serve_on`.

**Who found it.** An independent tester, on real processes.

**How it showed.** All disks went back to a snapshot, and no shard answered the recorder's first round. The cluster then saw the fork, blamed a copy, and served on without its archived turns.

**The cause.** [An earlier fix](bug-copy-in-an-outage-stops-production.md) took any record as proof that the disks were current, even one for which no log had been compared.

**The fix.** Only a record with a cut is such proof.

**Test.** `TestOldDisksStopThoughTheyWroteARecordWithoutTheirShard`.

**Cost.** An original that has made no cut since all its nodes restarted stops if a copy takes its archive.
