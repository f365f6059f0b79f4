# An earlier release's command took a backup, and after its restore every customer paid twice

`old_command_backs_up_and_pays_twice`

**Who found it.** One of our testers.

**How it showed.** A cluster had begun as a restore, and its nightly backup was taken by the first release's command. Restored from that, it gave ten payments that were sent again ten new keys.

**The cause.** That command leaves the [lineage](bug-restore-pays-twice.md) out of its manifest. A restore then takes the backup's cluster for the lineage, which is wrong for one that was restored, and for [one that was founded with version 7](../calls/bug-timer-name-pays-twice.md#what-is-left).

**The fix.** Such a cluster refuses to begin a backup for a command that neither says that it keeps the lineage nor names the cluster in its requests, and says which command to use.

**Test.** `TestBugOldCommandBacksUpAndPaysTwice`, and the end of `TestBugOldCommandRestoresAndPaysTwice`.

**Cost.** The commands of cluster versions 3 and 4 do not name the cluster either, and are refused although they would do no harm.

**What is left.** A backup that the first release's command has already taken of a restored cluster lacks the lineage, and nothing in it tells what that was. It is still restored, since it may be the only one. Take a new backup.
