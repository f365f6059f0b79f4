# Old commands backup drops the schemas

`old_commands_backup_drops_the_schemas`. Open; no fix has been tried. [Its script](../test/bugs/real/old_commands_backup_drops_the_schemas/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: another promise (the restored cluster admits a release that it must refuse, and its actors get 503; no value was lost)

Needs: a backup job that still has the `keelhaul` command of 3d76f26 after the upgrade, and a restore of that backup. docs/upgrading.md has one backup taken with the new command, and says nothing of the old one's

Promise: "Backups, restores and forced recoveries keep the record" of schemas (docs/deploying.md)

Seen: the old command's backup exits 0, and the new `backup verify` passes. Its manifest has no schemas. `restore` exits 0 on a release that has lost a field of the state, and a read gets 503.

2 of 2 runs. With `--control` the new command takes the backup, and that release is refused.

The manifest also says format 2 with cluster version 11, so the format does not keep the old command from restoring it not tried).

Cause (by reading): the command copies `Origin` into the manifest, and the old one knows no `schemas`. `markShard` (internal/gateway/backup.go) turns away a command that is too old for the lineage, but not for this.

Fix to try: have it refuse a command that does not say that it keeps the record. Have `verify` and `restore` warn of a backup of version 11 without one.
