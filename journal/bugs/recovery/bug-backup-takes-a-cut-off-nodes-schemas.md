# A backup took its record of schemas from a node that was cut off

`backup_takes_a_cut_off_nodes_schemas`.

**Who found it.** An independent tester, on real processes.

**How it showed.** One node was cut off from its peers, but not from the command, through a deploy and a backup. The restored cluster admitted a release that could not read the newest values. The dates of holds could be stale too.

**The cause.** Every node answers a hold from its own copy of the table, and the command took the first answer by URL.

**The fix.** Nodes give the version of their table. The command takes the newest among those that have a cut of this backup, and waits until that is as new as any host's was at its cut. Nodes of earlier releases give no version, so of them a cut is all that is asked.

**Test.** `TestBackupTakesNothingFromACutOffNodesTable`.

**Cost.** One more member in two answers.
