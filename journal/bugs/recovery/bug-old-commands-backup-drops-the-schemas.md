# An old command's backup lacked the record of schemas

`old_commands_backup_drops_the_schemas`.

**Who found it.** An independent tester, on real processes.

**How it showed.** After an upgrade, a nightly job still ran the command of 3d76f26. Its backup exited 0 and passed `verify`. The restored cluster admitted a release that had lost a field, and reads got 503.

**The cause.** The command copies into the manifest what it knows of a node's answer, and that one knows no schemas. A restore took the missing record for an empty one.

**The fix.** A cluster of version 12 refuses every older command its backup, as for [the dates of holds](bug-older-command-drops-the-dates-of-holds.md).
At version 11 it cannot, since the requests are the same as those of 79a1140c's own command, which must work during a rollout.

But every cluster of version 11 has a record, so the manifest shows the loss. `verify` now fails on it. `restore` refuses it until the operator supplies the record with `--schemas`, and the program can always write that file.
Older commands still restore such a backup as they did.

**Test.** `TestBugOldCommandsBackupDropsTheSchemas`, and `TestWhatEachReleaseStoredOpensWhole` with each release's real command.

**Cost.** Scheduled backups need the new command before the upgrade ends. The restore of such a backup takes one more step.
