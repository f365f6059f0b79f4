# Far nodes never went round a link that dropped large packets

`far_nodes_never_go_round`.

**Who found it.** One of our testers.

**How it showed.** With round trips of 240 ms, or 150 ms with keys, both ends of such a link stayed behind. The death of a third node then stopped their shards.

**The cause.** No path is sought while all handshakes are slow, so as not to add to an overload. Distance makes them slow for good.

**The fix.** Replication's trials now begin the search whatever the handshakes take. They need three failures while another peer passes, on a node that is not starved, which an overload does not give.

**Test.** `TestBugFarNodesNeverGoRound`.

**Cost.** None. Far nodes that share no shard still seek no path after a handshake that hangs; their requests go by a detour.
