# A very slow disk got its snapshot again and again

`slow_disk_gets_its_snapshot_again`.

**Who found it.** The simulator, with seed 9,000,048. We have not shown it on real processes.

**How it showed.** One disk of six took 1.2 s for each sync. The drain of another node had to move a replica to it, and had not ended after 45 s. The slow node installed that shard's snapshot twice. The shard served throughout.

**The causes.** There were two, and each threw a slow node's work away.

- A snapshot's sender waited only 10 s for the receiver, whose installs take syncs and wait for each other. It then counted the snapshot as missed, and kept no log for that replica, which so needed another.
  Such misses also passed for a bad link, so the leader handed over, and the next began anew.
- After a snapshot the log was kept only while the replica came ever closer to its end. One with a slow disk trails by a constant time. If that was more than the log's limit, it lost the log although it kept pace.

**The fix.** The receiver says every second that its verdict is pending, unless it is itself waiting for the sender. The sender heeds that [while it has room for the log](bug-one-failing-disk-fills-the-sound-ones.md). So a dead receiver and a link that loses chunks time out as before, and a disk that hangs ends its node within a minute.
The log is also kept while the replica keeps pace: it has 10 s more than its grace to reach where the log ended, again and again. One that is slower than the writes soon fails that.
Only what that replica lacks is kept. Before, the whole log was, which would now let a dead third replica fill the disk.

**Tests.** `TestSenderWaitsForASlowInstall` for the first cause, and `TestBugSlowDiskGetsItsSnapshotAgain` and `TestOnlyAReplicaThatKeepsPaceKeepsTheLog` for the second.

**Cost.** A field in a snapshot's verdict, from cluster version 8. Below that the first cause remains. A slow receiver holds one of its sender's four places for snapshots until it is done.
A leader's log may pass its limit by 40 s of writes for as long as a replica trails so, or by twice its snapshot's time and 20 s if that is more. Followers keep no more than the limit, so a change of leader can cost another snapshot.
