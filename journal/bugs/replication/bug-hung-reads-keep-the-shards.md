# A node whose reads hung kept its shards

`hung_reads_keep_the_shards`

**How it showed.** Reads of one node's tables hung while its log still synced. It stayed ready, and its actors did not answer for as long as that lasted.

**Cause.** The disk's guard timed only writes.

**Fix.** It times opens and reads as well (`internal/disk/reads.go`), and a stall of either has the same effects. The writes' rule alone would blame a sound device that
is busy, since many reads can queue there. So a read counts after 2 s only if no other has completed for 2 s, and otherwise after 8 s.

**Tests.** `TestBugHungReadsKeepTheShards`, in which the send is served after 7 s, and `TestReadsThatQueueAreNoStallAndOneThatHangsIs`.

**Cost.** A lock, taken twice, and a map entry for each read that misses the cache. Not measured. A node with a read that never returns now exits after a minute. Its disk is not set aside.

**Attacked.** By reading only, and by the first case, which holds. Files that the store reopens to read ahead are timed too. A pause of the process during a read
counts as a stall until that read returns, as it does during a write. Reads that each take just under 2 s are no stall.
