# A restore said "Restored" although a recovery had dropped its rows

`restore_goes_on_across_a_recovery`. It broke P93 and P95.

**Who found it.** One of our testers, on real processes with one replica. Another had suspected it, and a test showed it with three.

**How it showed.** One node of three was down while a restore loaded its rows. The other two were lost, and the third was recovered by force while the command still retried. The restore succeeded, and a shipment had 0 of its 5 cents.

**The cause.** The command does not load a page again that a shard has taken, and nothing told it that the shard had gone back.

**The fix.** There is no plan to restart a shard while the table says that the cluster is being restored. No turn is taken before the restore ends, so the survivors have nothing that the backup lacks.
A recovery of the directory alone loses no row, and is allowed as before.

**Test.** `TestBugRecoveryDuringARestore`.

**Cost.** Such a restore must begin again in empty folders. Before, it could be recovered and run again, which loaded every row anew as well. No format changes.
