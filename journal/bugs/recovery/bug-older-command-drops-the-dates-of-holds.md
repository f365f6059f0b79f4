# An older command dropped the dates of holds from a backup or a restore

`older_command_drops_the_dates_of_holds`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A call was held for longer than its deadline. The command of 79a1140c took a backup, or restored one, and exited 0. The call was never made, and its sequel got a timeout.

**The cause.** What a backup needs of the table passes through the command, which drops the members that it does not know. The lineage had a guard of its own. The record of schemas and the dates of holds had none.

**The fix.** One version, `api.OriginVersion`, stands for all of that. The command states it as it marks a shard, and a cluster that has reached it refuses one that states less. Such a cluster's backups have format 4, which older commands refuse to read. Backups of version 11 keep format 3, so the way back stays open.

**Test.** `TestWhatEachReleaseStoredOpensWhole`, with each release's real command. It had required that an old command's backup exit 0 after the upgrade, and did not look at what that held.

**Cost.** Scheduled backups need the new command before the upgrade ends.
