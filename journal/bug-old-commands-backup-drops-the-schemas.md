# An old command's backup lacked the record of schemas

`old_commands_backup_drops_the_schemas`.

**Who found it.** An independent tester, on real processes.

**How it showed.** After an upgrade, a nightly job still ran the command of 3d76f26. Its backup exited 0 and passed `verify`. The restored cluster admitted a release that had lost a field, and reads got 503.

**The cause.** The command copies into the manifest what it knows of a node's answer, and that one knows no schemas.

**The fix.** That of [the dates of holds](bug-older-command-drops-the-dates-of-holds.md): a cluster of version 12 refuses every older command its backup.

The bug stays **open** until the version has risen: the nodes still serve this command, as those of 79a1140c do. Its requests are the same as those of 79a1140c's own command, which must work during a rollout.

**Test.** `TestWhatEachReleaseStoredOpensWhole`, with each release's real command. [A script](../test/bugs/real/old_commands_backup_drops_the_schemas/run.py) shows what is left.

**Cost.** Scheduled backups need the new command before the upgrade ends.
