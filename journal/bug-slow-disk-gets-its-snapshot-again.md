# A very slow disk gets its snapshot again and again

`slow_disk_gets_its_snapshot_again`. It is open.

**Who found it.** The simulator, with seed 9,000,048. We have not shown it on real processes.

**How it showed.** One disk of six took 1.2 s for each sync. The drain of another node had to move a replica to it, and had not ended after 45 s. The slow node installed that shard's snapshot twice. The shard served throughout.

**The cause.** To install a snapshot takes many syncs, and its sender waits only 10 s for the verdict. It then counts the snapshot as missed, and keeps no log for that replica. If the log has been truncated when the install ends, another snapshot is needed.
Such misses also pass for a bad link, so the leader hands over, and the next begins anew.

**Why it is open.** We found it late, and have tried no fix. A longer wait would let a dead receiver hold up other repairs, and to keep the log after every miss would let it grow without end behind a link that loses snapshots.
The receiver should say that it is still at work, which changes the protocol.

**Test.** `TestBugSlowDiskGetsItsSnapshotAgain`, which is expected to fail. Its rig delays only some kinds of sync, so it delays those by more.
