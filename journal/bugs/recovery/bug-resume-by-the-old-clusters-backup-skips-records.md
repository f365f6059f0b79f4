# `resume` by the time of the old cluster's backup skipped records

`resume_by_the_old_clusters_backup_skips_records`.

**Who found it.** An independent tester.

**How it showed.** A source moved to a restored cluster. The old cluster was backed up later, that backup was restored, and `resume` was given its start. Of the records 1 to 6 the actor had 1, 2, 5 and 6, and `/readyz` was ready.

**The cause.** `resume` looked only for restores that the source's ledger lacked. Here the ledger had one that the cluster lacked, so the trail after that date told of another copy of the cluster.

**The fix.** `resume` refuses a time after the first such date, and names that date.

**The cost.** Such a resume reads more records again. A cluster that has dropped the date of the source's last restore, to make room for later ones, gets the same refusal. Restores before cluster version 12 have no date, and are not noticed.

**Test.** `TestResumeRefusesATimeAfterTheSourceWentToAnotherCopyOfTheCluster` in `connect/internal/source` fails without the fix.
