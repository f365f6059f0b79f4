# Large messages do not reach a host to which large packets are lost

`large_packets_never_reach_host` is open. It is the other direction of [`large_packets_stall_shard`](bug-large-packets-stall-shard.md).

**How it shows.** Full-sized packets to one node are lost. A large message for one of its actors fails for as long as that lasts. Small ones are served, and nothing is lost.

**Cause.** The message never arrives, so the leader's log shows no trouble. Only the gateways see their connections fall silent, and a detour ends on the same link.

**What it needs.** A node must find out for itself, by asking a few peers for a large answer and a small one, and be unfit if only the small ones come.
That must not make every node unfit when the whole network has the fault. It has not been built.

**Test.** `TestBugLargePacketsNeverReachHost`, expected to fail.
