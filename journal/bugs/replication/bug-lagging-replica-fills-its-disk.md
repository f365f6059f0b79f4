# In a full cluster, a node that catches up can fill its disk and exit

`lagging_replica_fills_its_disk`. Fixed for copies of shards; open for entries.

**Who found it.** A test, the simulator's seeds with small disks. It has not been tried on real processes.

**How it showed.** In 8 of the seeds 11000001 to 11000060 one node exited for want of room. Four were read: in three the node had installed a copy of a shard within the last seconds, and in one it had just restarted.

**The cause,** for copies. A voter's copy of up to 2 MiB was never stopped, and went through the log and the memtable. A larger one asked for room only after each write, and four may come at once.

**The fix.** Each write of a copy first claims its room above the floor, in one account for them all. Only the directory's copy is exempt.

That left nodes behind with some room, and showed a second cause in seed 11000035. Their room counted towards the majority, so turns went on and filled a replica that the shard needed. A node that is behind now counts last.

**Test.** `TestManySmallCopiesDoNotFillADisk` and `TestRoomOfAReplicaThatIsBehindSparesNoOther`.

**Cost.** A small copy can now be refused until it fits, which [stopped shards](../recovery/bug-refused-small-copy-stops-a-shard.md). While one node of three is behind, another that is short of room holds turns back, as when the first was down.

**What is left.** A follower takes every new entry, and a host knows the floor of its own disk only. So one with more room can fill a follower. The simulator still shows it. `TestBugLaggingReplicaFillsItsDisk` is expected to fail.
A follower could close its window at the floor. But it must still take what a new leader needs in order to answer reads. That was not tried.
