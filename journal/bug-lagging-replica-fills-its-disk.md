# In a full cluster, a node that catches up can fill its disk and exit

`lagging_replica_fills_its_disk`. Open.

**Who found it.** A test, the simulator's seeds with small disks. It has not been tried on real processes, or on disks of over 18 MiB.

**How it showed.** In 8 of the seeds 11000001 to 11000060 one node exited for want of room. No answer was wrong. Four were read: in three the node had installed a copy of a shard within the last seconds, and in one it had just restarted.

**The cause,** in part. A voter's copy of up to 2 MiB is never stopped, goes through the log and the memtable, and several may come at once. Nor are the entries refused that a leader sends after it.

**What failed.** To charge small copies to the disk's account refused two of three in seed 11000023, and the node still exited. That was taken out again.

**Test.** `TestBugLaggingReplicaFillsItsDisk`, expected to fail.
