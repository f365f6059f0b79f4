# An earlier release's command restored a backup, and every customer paid twice

`old_command_restores_and_pays_twice`

**Who found it.** One of our testers.

**How it showed.** The nodes and the backup were new, and the `keelhaul` that restored it was of the first release. It exited 0. Ten payments were sent again under their ids, and the provider saw ten new keys.

**The cause.** Keys are made from the cluster's [lineage](bug-restore-pays-twice.md). That command does not know the manifest's field, and the nodes took a request without it to mean that there was none.

**The fix.** Nodes refuse to restore a backup of version 3 or later without a lineage, and say which command to use. For a backup of version 2 they take the cluster that its id names, as the new command does.

The same command also left the lineage out of a backup that it *took*. That is harmless for a cluster that is its own lineage, and wrong for one that was restored. Such a cluster now refuses a backup by a command that does not name the cluster in its requests.

**Test.** `TestBugOldCommandRestoresAndPaysTwice`.

**Cost.** The commands of cluster versions 3 and 4 do not name the cluster either, and are refused by a restored cluster although they would do no harm.

**What is left.** A backup that the first release's command has already taken of a restored cluster lacks the lineage, and nothing in it tells what that was.
