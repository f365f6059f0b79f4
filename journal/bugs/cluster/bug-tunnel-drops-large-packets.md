# A tunnel crossed the very link that dropped large packets

`tunnel_drops_large_packets`.

**Who found it.** One of our testers.

**How it showed.** Large packets were dropped between two of three zones. Nodes took go-betweens in those same zones and kept them, so replicas starved, and the death of a node in the third zone stopped shards.

**The cause.** A tunnel was judged by handshakes alone, like [the link itself](bug-link-that-drops-large-packets-starves-a-replica.md) before.

**The fix.** A tunnel has 10 KiB echoed when it is taken, and every 10 s after. If that fails it is replaced by one that passes, and a spare must pass too. The first tunnel is still taken on a handshake, since on a narrow link it may be the only one.

**Test.** `TestBugTunnelDropsLargePackets`.

**Cost.** 20 KiB and a connection every 10 s for each tunnel.
