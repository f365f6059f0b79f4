# Reboots behind one cut link stopped the cluster

`reboot_behind_a_cut_link_waits`. This entry also has the remedy for six other bugs of the same cause.

**Who found it.** One of our testers, who attacked [the fix for restarts](bug-restart-behind-one-cut-link-waits.md).

**How it showed.** Of three nodes, two could not reach each other. Each was rebooted in turn, and from then on nothing was served until the link was mended.

**The cause.** After a reboot a replica must [hear from its peers](../../../internal/replication/recall.go) before it votes, and Raft's messages went only directly.
More widely: gossip goes round a bad link, so both ends count as alive and nothing moves, but a connection needed a dial from one given end. The router, the directory and the check of a disk each had a way round of their own, and the rest had none.

**The fix.** The transport [finds a path](../../../internal/transport/path.go) for every connection. It asks the peer, by a packet of gossip, to dial instead. Failing that, a third node passes the bytes on, and either half of such a tunnel may be reversed too.
The direct path is tried every 3 s, and taken as soon as it works. What we weighed:

- *A minority must stop.* The lease goes by gossip alone, so no path renews one. A node that gossip has lost is not looked for.
- *Copies and old disks.* The handshake runs from end to end, so identity, cluster and place are judged as before. The watchdog and the checksums cover the whole path.
- *Storms.* Mostly a peer is just dead, and hundreds notice at once. A search begins only once the lease's contacts prove that the peer has run since the dial failed, so a death costs no packet.
  A node asks at most 100 others a second, dials for at most 64 at a time, and carries [a limited number](../replication/bug-go-between-runs-out-of-tunnels.md) of tunnels.
- *Hosts.* The trials of a leader's links stay direct, so shards still prefer a host that needs no path.
- *The operator.* A node that alone joins two others [must not be stopped](bug-cut-link-starves-a-replica.md), and the status says so.

We removed none of the older ways round. A cluster has only those until its version has risen, and the router's also avoids a link that is merely slow.

**Test.** `TestBugRebootBehindACutLinkWaits`, `TestPeerIsReachedByAnyPathAndDirectlyOnceThatWorks`, `TestNoPathIsSoughtToAPeerThatIsNotHeardFrom`, and the simulator's seeds from 9,000,000 on.

**Cost.** Three new purposes of a connection and a new field in a gossip packet, from cluster version 8. A path takes 2 to 6 s to find, and as long again if its go-between dies.
A go-between carries the traffic of both ends, with 8 KiB of buffers a tunnel. Calls that are under way when the direct path comes back are repeated.

**What is left.** A tunnel has one go-between, so two nodes that no single one joins still have no connection.
