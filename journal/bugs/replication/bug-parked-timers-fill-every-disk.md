# Parking filled every disk

**Who found it.** An independent tester, on real processes: `parked_timers_fill_every_disk`.

**How it showed.** 700 timers of 200 KB took two thirds of each disk. Their handler panicked, and nodes exited as they were parked. Timers that simply fired could fill a disk too.

**The cause.** Parking writes a second copy of a message, and never looked at the room. A body that moves to the history counted for nothing, though its old row is freed only later.

**The fix.** Parking goes through one function, which judges the copy like a turn of its size. A message that cannot be parked goes on being retried. A body that moves is charged to [the disk's account](bug-ending-actors-fills-every-disk.md), and [its old row is freed in small steps](bug-ended-states-give-room-back-late.md).

**Test.** `TestTimersThatComeDueTogetherDoNotFillADisk`.

**Cost.** On a short disk a failing message is not listed as parked.
