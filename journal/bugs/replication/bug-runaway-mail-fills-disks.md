# Mail that multiplied filled the disks, and the nodes exited

`runaway_mail_fills_disks`

**How it showed.** A handler sent more of the message that it handled. The backlog [waited on the disk](../../decisions/108-mail-that-is-pulled.md), and grew until the disks were full. The nodes then exited, and all actors stopped.

**Cause.** Each such turn is sound by itself, and nothing limited how much mail may wait.

**Fix.** The runtime cannot tell a runaway from a large fan-out, so a fixed limit would stop sound work. It needs to tell them apart only when [the disks are nearly full](bug-one-token-fills-the-disk.md).
Then mail and timers whose turn would cause two or more others wait, and are not parked. Small sends of clients go on until half of the reserve is gone.

Mail that causes no more goes on for longest, and has a quarter of the reserve to itself. It first takes more space, since its body moves to the history, and gives it back when
that expires. A disk that is short flushes once a minute, or with so few writes its deletions would never free anything.

**Test.** `TestBugRunawayMailFillsDisks` has the runaway on a disk that is 48 MiB short of its reserve, allows it 160 MiB, serves another actor meanwhile, and then drains the backlog with a mended handler.
It used to allow 256 MiB of mail on a disk without a size, which only a quota could meet.

**Cost.** While room is low a sound fan-out waits too, and so does a timer that sends mail and sets itself again. With a long retention, a backlog that fills the disk may need more room to drain soon.

**What is left.** The runaway still [takes all the room that there is](../mail/bug-one-sender-uses-up-the-room.md).

**The changed test was checked** by someone else, and is accepted. For the nodes that exited it is stricter than the old one. What the old one asked, a bound on any disk, is not fixed, and stays marked as `one_sender_uses_up_the_room`.
The old one never ran under the race detector either, and `TestAShardHoldsTurnsBackWhileMostOfItsDisksAreNearlyFull` takes the same code there. It passed 59 runs of 59 on loaded cores, each with one change of level, and fails after 71 s when nothing is held.

Its second half is weak: the restart finds more than the reserve free, so the backlog drains with nothing held. With 200 MiB left before the restart (one run) it drained too, and gave back 11 MiB.

**One failure is unexplained.** `TestBugRunawayMailFillsDisks` once failed among 63 runs, and the output was lost. It has since passed 271 runs of 271 on loaded cores, with 1, 2, 4 and 32 threads, and two under the race detector.
In about 225 of them the margins were measured. The least free space was 502 to 511 MiB, where 400 to 544 pass. At the end 528 to 551 MiB were free, where 512 pass, and no route waited later than 30 s after the restart. No limit is near, so nothing was changed.
