# A copy never ended on a quiet cluster

`copy_never_ends_on_a_quiet_cluster`.

**Who found it.** An independent tester.

**How it showed.** The table had every actor, and `copying` stayed true.

**The cause.** The page that was caught up had the cursor of the one before, and so was not written.

**The fix.** A run's first such page is written.

**Test.** `TestCopyEndsOnAQuietCluster`, and the tester's script on real processes.

**Cost.** One write for each run.
