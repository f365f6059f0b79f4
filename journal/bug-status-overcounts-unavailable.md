# With over 64 shards, the status counts too many as unavailable

`status_overcounts_unavailable`. **Open.** It loses nothing, and errs only towards caution.

**How it shows.** [With 200 shards on 7 nodes](bug-true-disk-waits-for-retired-disk.md), two of them down and one waiting after a reboot, the status counted 63 shards as unavailable where 56 were.
The admission of an empty disk asks the same question, so it can be put off for a shard that has its majority. Both end when the replica stops waiting. `TestBugStatusOvercountsUnavailable` shows the cause.

**Cause.** A node gossips the shards in which its replicas wait as 64 bits, by the shard's id modulo 64. So a replica that waits takes the vote of others on its node with it.

**Why it is not fixed.** A node's whole profile must fit in 512 bytes, with its names and addresses, so an exact set of any number of shards does not. To number only the node's own replicas would reach further,
but a reader with another version of the table would then count a waiting replica as a vote, and that error can retire a disk that is needed. An exact answer takes a call to each waiting node, and a new cluster version. None of these was built.
