# A link that dropped only gossip passed the check

`cut_of_gossip_alone_passes_the_check`.

**Who found it.** One of our testers.

**How it showed.** A firewall let TCP through between two of three nodes, but not UDP. `status --check` passed and `doctor` found nothing. When the third node was stopped, both lost the lease.

**The cause.** The status knew only of the paths of connections. The lease goes by UDP, and its contacts go round a bad link unseen.

**The fix.** A node [notes which peers miss its questions](../../../internal/cluster/membership/links.go) while others hear them, and `doctor` names those. A shard counts as under-replicated unless, after the loss of any other node, machine or zone, each node would still hear over half of the rest directly.
A node that has started has not caught up until two peers have answered it directly, if two are in touch.
We did not send beats over TCP: that would change what the lease rests on.

**Test.** `TestBugCutOfGossipAlonePassesTheCheck`.

**Cost.** No new packet or field. The rule is sufficient and not exact, so a node with several bad links can fail the check although any one node could be spared. The status heeds it from cluster version 8.

**What is left.** A link is judged by four missed beats. That takes some 4 s on three nodes, and about a second more for each further node. `caught_up` asks for only two direct peers, so where one node joins two groups of several, only the status says so.
