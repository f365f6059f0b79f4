# Clients were served by a staging copy of the cluster

`twins_share_a_cluster`

**How it showed.** Snapshots of three folders were started behind a firewall, and cleared each other. When the firewall went, the
originals dialled the copies. Their clients read the copies' history, and had sends acknowledged into it.

**Cause.** A node's identity was all that beats and connections showed. Of two processes with one identity, gossip took the later.

**Fix.** Each node keeps on its disk a *home* for each peer: the one address from which it takes that peer's beats and connections.
The handshake carries the sender's, and both ends check it. A process elsewhere becomes the home only if two things hold.

1. The home is dead by gossip or has not answered a challenge, or the roster gives the new address.
2. The home had not gone on since the disk left it. Each disk gossips its last six moves, with its sync number at each. If we heard a
   higher number from the home, this is a copy. Unlike its present number, that evidence does not fade as the copy works.

Both ends must accept, so the two clusters go on side by side, also while some of their nodes are down. A refused process is told why.
An old copy that has yet to check itself may still ask its witnesses, so that a node restored elsewhere is rebuilt as before. While a
copy serves within sight, enrolled nodes without a seat are ignored, since the copy may have admitted them.
See `internal/membership/twins.go`.

**Tests.** `TestBugTwinsShareACluster`, `TestClusterAndItsCopyStayApartThroughRestarts`, `TestCopyOfARunningNodeIsToldWhyItWaits`
and `TestNodesThatMoveAreNoTwins`.

**Cost.** A node that crashes and starts at once at another address waits for the challenge: it is ready after 0.8 to 1.0 s of
virtual time on three nodes. A handshake has 8 more bytes, a profile up to about 100, and a disk one row for each peer. Speed was not measured.

**Tried.** To wait for memberlist's verdict alone took 1.5 to 1.8 s, and failed `TestARestartedNodeIsSoonBack`. To keep to the living
process, with no evidence, lets a copy in whenever its original restarts.

**Attacked.** Five holes were found, and closed.

- A copy that had moved more than six times had forgotten the evidence, and the original's clients read its history. A disk now
  remembers when it last left each of up to 4,096 places. A process whose profile does not show that is asked, and counts as a copy until
  it answers (`inquiry.go`), which costs a round trip. Tests: `TestCopyThatHasMovedOftenIsStillACopy`, `TestNodeThatMissedManyMovesFollowsThem`.
- A copy of an idle node took its place while it was down, refused the cluster, and so kept the original out for good. A refusal no longer
  counts as the answer to a challenge. Test: `TestIdleNodeGetsItsSeatBackFromACopy`.
- Only handshakes were checked, so a paused node whose copy had taken its place could still vote on its old connections. Now each frame
  is checked, for one atomic load. Test: `TestDisplacedProcessIsNotHeardOnItsOldConnections`.
- A power cut could take the record of a move that peers had seen, and the disk then looked like a copy. A start at a new address now
  fsyncs it. Test: `TestPowerCutTakesNoMoveBack`.
- With host names in the roster, a peer that was away while others cleared an old copy at a new address refused it for good. The roster
  now also says where such a name ran when its node was last willing. That costs a change of the table at each join or move of such a
  node. Tests: `TestRosterWithHostNamesIsFollowed`, `TestRosterSaysWhereAHostNameRunsOnceItsDiskIsChecked`.

Nodes that trade addresses among themselves, through kills and power cuts, were never taken for twins: `TestNodesThatTradeAddressesAreNoTwins`.

**What is left.** Copies at the very addresses of their originals, on a network that is later swapped in, are no twins by this rule. That was [a bug of its own](../replication/bug-copy-at-the-same-address.md).
