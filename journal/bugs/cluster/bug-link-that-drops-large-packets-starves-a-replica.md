# A link that dropped large packets starved a replica

`link_that_drops_large_packets_starves_a_replica`.

**Who found it.** One of our testers.

**How it showed.** Between two of three nodes, packets of over 1,400 bytes were dropped. Requests were served, but both nodes stayed behind, and `doctor` did not name the link.

**The cause.** [A path](bug-reboot-behind-a-cut-link-waits.md) was judged by its handshake of 44 bytes, which got through. Replication's trial of 10 KiB failed, but began no search.

**The fix.** Once that trial has put a peer out of reach, each further one that connects and then fails [has the link count as cut](../../../internal/transport/shun.go) for 8 s.
We reused that verdict because it needs three failures while another peer passes, so a busy node or a slow network does not cause it. If no tunnel is found, the link is used as before.

**Test.** `TestBugLinkThatDropsLargePacketsStarvesAReplica`.

**Cost.** A tunnel begins some 10 s after the fault, and outlasts it by as much. Meanwhile the link counts as cut for the status too.

**What is left.** Only links between nodes that share a shard are tried so. Tunnels [are now tried too](bug-tunnel-drops-large-packets.md).
