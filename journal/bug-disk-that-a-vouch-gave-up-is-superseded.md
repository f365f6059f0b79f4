# A disk with the only copy of what a vouch had given up was marked for deletion

`disk_that_a_vouch_gave_up_is_superseded`.

**Who found it.** One of our testers, by reading. A test then showed it.

**How it showed.** A node returned with turns that [a vouch had given up](bug-newer-disk-forks-a-vouched-majority.md), and set its disk aside. Once it was rebuilt, `disk inspect` said that this disk could be deleted, and two more set aside would have deleted it.

**The cause.** Whole shards were taken to have all that the disk had committed, unless a forced recovery had come between. A vouch breaks that too.

**The fix.** A disk stays until an operator deletes it, if it was set aside for such turns, or if its table is from before a vouch's leap.

**Test.** `TestBugDiskThatAVouchGaveUpIsSuperseded`.

**Cost.** After a true vouch, a disk that was set aside before it may be kept needlessly.

**What is left.** A disk that saves the new table, and is then set aside for another reason, can still be superseded, such as that of a node whose admission was given up. This was not tried.
