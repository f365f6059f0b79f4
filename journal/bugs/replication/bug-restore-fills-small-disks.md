# A restore onto disks that were too small ended their nodes

`restore_fills_small_disks`. Fixed.

**Who found it.** A review.

**How it showed.** In a test, 32 MiB were restored onto disks of that size. Nodes exited, and the command reported a refused connection.

**The cause.** A restore's rows pass no host, and so never asked the disk's account.

**The fix.** The leader that loads them asks it, and answers 429 beyond its allowance, or under a quarter of the reserve. The command reports that answer, and not that the last replica it tried does not lead. It resumes once the disks are larger.

**Test.** `TestRestoreOntoSmallDisksStopsUntilTheyAreEnlarged`.

**Cost.** A restore is paced like turns, which shows only on disks that are nearly full.
