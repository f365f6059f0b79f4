# A replica is not rebuilt while the writes during its copy outgrow the leader's room

`rebuild_outgrows_its_leaders_room`. It is open.

**Who found it.** It is the known cost of [keeping a sound disk from filling](bug-narrow-link-fills-the-sound-disks.md).

**How it shows.** The copy is given up, with a warning, and begun again for as long as the writes go on. The shard counts as under-replicated. Nothing is lost.

**The cause.** A copy is of use only with the log that follows it, and the leader keeps that until the copy is installed.

**Why it is open.** Those writes must be kept somewhere, or not be taken. To keep them on the leader filled its disk, which was the worse bug. To hold turns back lets one slow node stop a shard that has a majority.
The receiver could keep them, but it has no log until it has a replica, so that needs a new protocol. We have not built it.

**Test.** `TestBugRebuildOutgrowsItsLeadersRoom` is expected to fail. It passes if the leader has 4 MiB to spare in place of 512 KiB.
