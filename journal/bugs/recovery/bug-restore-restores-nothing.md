# `restore` said "Restored" when it had done nothing

`restore_restores_nothing`

**How it showed.** A cluster was restored from a backup, and worked on. Long after, an operator ran the same `restore` against it, to go back.
The command changed nothing, printed "Restored" and exited 0.

**The cause.** So that an interrupted restore can be run again, the command accepts a cluster that began as its backup. It took one that had already opened for a success.

**The fix.** It now exits 1, and says that nothing was restored, that the cluster keeps what it has done since, and how to go back to the backup.

**Test.** `TestBugRestoreRestoresNothing`.

**Cost.** If a run is cut off after it has opened the cluster, the next fails although all is well. Its message says that an earlier restore has finished.
A script that repeats `restore` until it exits 0 must stop at that.

**Rejected.** Exiting 0 with other words: a script would still take the cluster for the backup.
