# A restart behind one cut link waited for the heal

`restart_behind_one_cut_link_waits`.

**Who found it.** One of our testers.

**How it showed.** Of three nodes, two could not reach each other, and the cluster worked round that. Each of the two, once restarted, stayed out until the link was mended. With both restarted, nothing was served.

**The cause.** A starting node asks its peers whether its disk is an old copy, and waits for every one that shares a shard with it and that gossip shows alive. Gossip kept the far peer alive through the third node, but the question went only directly.

**The fix.** After 1.2 s the question also goes through a third node, another in each round, and the answer comes back the same way. That node forwards the packet unread, and no lease is renewed by it.
We did not put a limit on the wait instead: the silent peer may be the only one to know that the disk is old. What counts as evidence is unchanged.

**Test.** `TestBugRestartBehindOneCutLinkWaits`. On real processes the node was ready after 1.8 s.

**Cost.** Three new fields in a gossip packet, from cluster version 7. Before the version has risen, the node waits as it did.

**What was left** has been fixed since: [a peer that is two nodes away](bug-restart-waits-for-a-distant-peer.md), and [a reboot](bug-reboot-behind-a-cut-link-waits.md).
