# Old disks served for as long as they could not read their archive

`old_disks_serve_without_their_archive`.

**Who found it.** A review of what earlier fixes had left.

**How it showed.** All disks went back to a snapshot during an outage of the bucket. The cluster acknowledged a turn in the place of one that the archive had.

**The cause.** Nothing waited for the comparison with the archive.

**The fix.** If no node can show that its disk is current, none hosts until the logs have been compared. See [decision 711](../../decisions/711-rebooted-disks-wait-for-their-archive.md).

**Tests.** `TestRebootedDisksWaitForTheirArchive`. `TestMachinesRebootInTurnWithoutTheirArchive` shows what does not wait.

**Cost.** After a power cut of all machines, an archived cluster needs its bucket, or `archive stop`. The table has one more field at version 14.
