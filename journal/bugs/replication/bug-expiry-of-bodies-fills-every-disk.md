# The expiry of bodies filled every disk, with no client

**Who found it.** An independent tester, on real processes: `expiry_of_bodies_fills_every_disk`.

**How it showed.** 700,000 small turns of a type with `ShortenRetention` took three quarters of each disk. As their bodies expired, two nodes of three exited for good.

**The cause.** The expiry wrote each row of an era anew without a look at the room, and the old rows stayed until the hourly purge.

**The fix.** Each step of a redaction waits for [the disk's account](bug-ending-actors-fills-every-disk.md), and history goes on expiring meanwhile. A short disk [frees the replaced rows by itself](bug-forgotten-ids-give-no-room-back.md).

**Test.** `TestErasuresAndTheExpiryOfBodiesDoNotFillADisk`.

**Cost.** On a short disk bodies expire more slowly.
