# Large messages did not reach a host to which large packets were lost

`large_packets_never_reach_host`, the other direction of [`large_packets_stall_shard`](bug-large-packets-stall-shard.md).

**How it showed.** Full-sized packets to one node were lost. A large message for one of its actors failed for as long as that lasted.
With keys a handshake has large packets too, so callers that lost their connection got no other.

**Cause.** The message never arrives, so the leader's log shows no trouble, and its heartbeats pass. A detour ends on the same link.

**Fix** (`internal/replication/reach.go`). Every 2 s a node connects to one of its replica peers and has 10 KiB echoed. A failure counts only if another peer passes meanwhile.
Followers tell their leader of failures, and at the first it has all its followers try it. If no quorum is left without those that have failed three times, it steps aside.
They go on trying, and hand the shard back when it passes. A fault of the whole network moves nothing. A starved node neither tries nor steps aside.

**Tests.** `TestBugLargePacketsNeverReachHost`, `TestHostThatCannotBeCalledGivesUpItsShardsUntilItCan` and `TestNetworkThatLosesAllLargePacketsMovesNoShard`.

**Cost.** For each node, even at rest, a connection and 20 KiB every 2 s. A new kind of stream, and a field in heartbeats and their answers.

**Tried.** Without standing back, the leader could never hand over if it had a large entry that it could not deliver.
Trials on the connection for calls would hold up small messages wherever large packets are lost.

**What is left.** The first failure comes by turns, so with many peers it now and then takes some seconds longer. Two nodes alone have nobody to compare with.

**A bug that this brought.** Two replicas with a slow link between them each failed the other's trials. When the third died, they handed the shard back and forth for good, and
committed nothing. A leader now hands over only to a follower that it has not found out of reach itself. `TestBugSnapshotEndsDoubt` shows it: its last write never ended.
