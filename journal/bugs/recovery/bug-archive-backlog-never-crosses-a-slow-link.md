# A backlog never crossed a slow link

**Found by** an independent tester, as `archive_backlog_never_crosses_a_slow_link`. At 2 Mbit/s one burst stopped the cuts of an idle cluster.

**Cause.** Each try was the same 4 MiB, with the same 15 s.

**Fix.** After a write that runs out, segments are smaller. If a small write then works and the segment runs out again, the node asks the recorder for twice the time. Doubling without that test would have an outage's lost request waited for long after the store is back.

**Test.** `TestABacklogCrossesASlowLink`.

**Cost.** A round may last ten minutes. With a standby, an entry that needs over a minute loses its record's number to the lease's renewal, and does not cross. A standby's own reads keep their fixed times.
