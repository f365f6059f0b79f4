# A full node stays behind though its actors have been ended

`old_copy_keeps_a_replica_behind`. Open.

**Who found it.** A test, the simulator's seeds with small disks. It has not been tried on real processes.

**How it showed.** In 5 of the seeds 11000001 to 11000060, all the actors of a full cluster were ended or erased, and sends were taken again. But 45 s later one node was still behind.

**The cause.** Near the reserve the logs are short, so a replica that lags soon needs a new copy. That must fit beside the old one, which still has all that has since been ended.

**No fix was tried.** To delete the old copy first would give up a voter's rows before it has others. That takes the word of its peers, as for a disk that was set aside.

**Test.** `TestBugOldCopyKeepsAReplicaBehind`, expected to fail.
