# A restart waited for a peer that was two nodes away

`restart_waits_for_a_distant_peer`.

**Who found it.** One of our testers, who attacked [the fix for one cut link](bug-restart-behind-one-cut-link-waits.md).

**How it showed.** Four links of five nodes were cut. A node that reached a majority was restarted, and waited for a peer that no single third node joined to it.

**The cause.** Gossip keeps a peer alive through a chain of any length, and the check of a disk awaits every living peer that shares a shard. But its question went through one node at most.

**The fix.** Each of the lease's contacts now records which peer brought it. The question is also [forwarded along that chain](../../../internal/cluster/membership/note.go), node by node, and the answer likewise.
So it has a way whenever the lease has news of the peer. What counts as evidence is unchanged.

**Test.** `TestBugRestartWaitsForADistantPeer`.

**Cost.** Three new fields in a gossip packet, from cluster version 8, and one more packet a hop for each question that has gone unanswered for 1.2 s.
