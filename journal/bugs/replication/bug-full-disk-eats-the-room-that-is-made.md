# A node with a full disk never started, however much was freed

`full_disk_eats_the_room_that_is_made`

**How it showed.** Room was made in steps, with a start after each. Ten times what one start needs was not enough.

**Cause.** A start flushes what it replays, and moves the start of replay only at its end. One that ran out of room kept its tables
and its new segment, and the next wrote them all again.

**Fix.** Until it has succeeded a start removes nothing, now not even the marker that names the old manifest. So one that finds no
room is taken back by removals alone: first the new marker, durably, and then its other files. After any other failure the files
stay as they are, for a device that has failed should not be written to.

**Tests.** `TestBugFullDiskEatsTheRoomThatIsMade`, and `TestStartThatFindsNoRoomIsTakenBackSafely`, which cuts the power at each removal.

**Cost.** One more listing of the store at each start. A start that is killed still keeps what it wrote, until one succeeds.

**Attacked.** `TestFirstStartSurvivesAFullDiskAndAPowerCut` fills the disk at each create, write and fsync of a first start, and cuts the
power there and at each removal after it. It does so on an empty folder, on one of format 2, and on one of those that has lost its marker.
No row was lost. Since a store [may now do without its marker](bug-manifest-forfeits-disk.md), the new manifest is removed before its tables.
