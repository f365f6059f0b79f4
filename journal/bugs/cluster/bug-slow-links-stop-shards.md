# On a slow network no failover ended

`slow_links_stop_shards`

**How it showed.** With round trips of 1.6 s between all nodes, a dead node's actors never resumed, though every packet arrived.

**Cause.** A dial, a handshake, a ping, a ballot and a new leader's first check of its quorum each had a fixed limit of 1 to 1.5 s.
Replicas also took their turns to campaign 0.2 s apart, and so split the vote.

**Fix.** The lease's beats already time the links. A node takes the round trip within which it hears a majority (`internal/membership/distance.go`), so that one slow peer changes nothing for the others.
From 300 ms on, twice that is added to those limits (`Transport.Slack`), and half as much to a turn. Its leaders then beat only twice a second, since Raft counts its limits in beats.
And it tells its leaders that it would lead no better, so that they do not hand over for being late.

Nor could a node join such a cluster. The directory's calls now get the slack too. A newcomer has timed no link yet, so after three of gossip's dials have run out of time, the next gets 3 s.

**Tests.** `TestBugSlowLinksStopShards`, `TestNodeJoinsOverSlowLinks` and `TestRoundTripIsThatToAMajority`.

**Cost.** None below 300 ms. Above, a dead peer is noticed later by the slack. A node whose seeds are all silent may find one up to 2 s later. No format changed.

**What is left.** A failover is a chain of round trips, so a slow enough network still overruns the 15 s. From a loss of power until 16 actors had all answered, in simulated time:

| Round trip | 0.4 s | 0.8 s | 1.2 s | 1.6 s | 2.4 s |
| --- | --- | --- | --- | --- | --- |
| 3 nodes | 4 s | 6 s | 9 s | 11 s | 20 s |
| 5 nodes | 5 s | 7 s | 14 s | 16 s | 20 s |

The lease lasts 4 s whatever the network, so near that round trip no node serves.

That breaks promise 5, and is the open bug `failover_outlasts_on_slow_links`. `TestBugFailoverOutlastsOnSlowLinks` has round trips of 2.4 s. It took 19.6 s in seven runs of ten and 14.8 s in the others, so it is marked `sometimes`.
Fewer round trips would only move the limit: an election and a commit need some, however slow they are.

Traced later, the 19.6 s are these. Silence takes 1.6 s. The pre-vote, the vote, the leader's first entry and its fence take a round trip each, so the shard has a host after 11.2 s. A caller at that node is answered after 13.6 s.
One at the other node needs half a round trip more at the very least, which is 14.8 s, and in fact two and a half. So even a perfect router would fail from round trips of 2.45 s on. No fix was built.
