# A disk with the only copy of what a vouch had given up was marked for deletion

`disk_that_a_vouch_gave_up_is_superseded`.

**Who found it.** One of our testers, by reading. A test then showed it.

**How it showed.** A node returned with turns that [a vouch had given up](bug-newer-disk-forks-a-vouched-majority.md), and set its disk aside. Once it was rebuilt, `disk inspect` said that this disk could be deleted, and two more set aside would have deleted it.

**The cause.** Whole shards were taken to have all that the disk had committed, unless a forced recovery had come between. A vouch breaks that too.

**The fix.** A disk stays until an operator deletes it, if it was set aside for such turns, or if its table is from before a vouch's leap.

**Test.** `TestBugDiskThatAVouchGaveUpIsSuperseded`.

**Cost.** After a true vouch, a disk that was set aside before it may be kept needlessly.

**A second way.** A disk that saved the new table, and was then set aside for another reason, was still superseded. A test showed it for a node whose admission had been given up.
The disk's table cannot tell, but its logs can. So the node now asks the voters of each shard for their last terms, and keeps a disk whose log ends before a vouch's leap (`askVoters`, in `internal/directory/supersede.go`).
The test is `TestBugDiskWhoseAdmissionAVouchGaveUpIsSuperseded`. It costs one survey of those voters. An earlier release answers that too, but first reads any disk that it has set aside itself.
