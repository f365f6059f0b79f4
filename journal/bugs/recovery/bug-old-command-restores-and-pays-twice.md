# An earlier release's command restored a backup, and every customer paid twice

`old_command_restores_and_pays_twice`

**Who found it.** One of our testers.

**How it showed.** The nodes and the backup were new, and the `keelhaul` that restored it was of the first release. It exited 0. Ten payments were sent again under their ids, and the provider saw ten new keys.

**The cause.** Keys are made from the cluster's [lineage](bug-restore-pays-twice.md). That command does not know the manifest's field, and the nodes took a request without it to mean that there was none.

**The fix.** Nodes refuse to restore a backup of version 3 or later without a lineage, and say which command to use. For a backup of version 2 they take the cluster that its id names, as the new command does.

The same command also [left the lineage out of a backup that it took](bug-old-command-backs-up-and-pays-twice.md).

**Test.** `TestBugOldCommandRestoresAndPaysTwice`.

**Cost.** None.
