package main

const onlyLate = "without it a shard is late, and only beside two faults that few runs draw"

var _ = guard([]safeguard{
	{
		name: "elections: no shard goes back to a leader that was degraded",
		file: "internal/replication/leading.go",
		find: "now < p.degradedUntil", put: "!BROKEN && now < p.degradedUntil",
		test: "TestShardIsNotHandedBackToALeaderThatWasDegraded", unseen: onlyLate,
	},
	{
		name: "elections: a hand-back waits for a prompt quorum",
		file: "internal/replication/handback.go",
		find: "if !g.peers.prompt(g.desc, now)", put: "if !BROKEN && !g.peers.prompt(g.desc, now)",
		test: "TestShardIsNotHandedBackWhileItsQuorumIsLate", unseen: onlyLate,
	},
	{
		name: "elections: a ballot waits for the vote that it needs",
		file: "internal/replication/ballot.go",
		find: "g.othersCanElect()", put: "(BROKEN || g.othersCanElect())",
		test: "TestBallotWaitsForASlowVoteThatEveryQuorumNeeds", unseen: onlyLate,
	},
	{
		name: "silence: a busy leader's node is watched",
		file: "internal/replication/liveness.go",
		find: "a.last == now &&", put: "!BROKEN && a.last == now &&",
		test: "TestBusyLeaderIsMissedSoonerThanAQuietOne", unseen: "it costs only time",
	},
	{
		name: "silence: the follower with the longer log stands at once",
		file: "internal/replication/campaign.go",
		find: "if shorter &&", put: "if !BROKEN && shorter &&",
		test: "TestBusyLeaderIsMissedSoonerThanAQuietOne", unseen: "it costs only time",
	},
	{
		name: "silence: a peer that keeps pausing gets more patience",
		file: "internal/transport/detector.go",
		find: "n >= 2 {", put: "!BROKEN && n >= 2 {",
		pkg: "internal/replication", test: "TestNoiseCausesNoStormOfFailovers", unseen: "it costs only time",
	},
	{
		name: "silence: a far peer gets more patience",
		file: "internal/transport/detector.go",
		find: "d.trip = max(trip, 1)", put: "if d.trip = max(trip, 1); BROKEN {\nd.trip = 1\n}",
		test: "TestFarPeerIsNotSilent", unseen: "it costs only time",
	},
	{
		name: "elections: an unfit replica with the longest log stands",
		file: "internal/replication/election.go",
		find: "!(c.needed &&", put: "!(!BROKEN && c.needed &&",
		test: "TestUnfitReplicaHandsOnTheLongestLog", unseen: onlyLate,
	},
	{
		name: "elections: no shard goes back to a node whose flushes lag",
		file: "internal/replication/handback.go",
		find: "|| c.flushesLag &&", put: "|| !BROKEN && c.flushesLag &&",
		test: "TestPolicies", unseen: "it costs only time",
	},
	{
		name: "gossip: a host name is found again without the name server",
		file: "internal/cluster/membership/addr.go",
		find: "ok && known.name == hostPort", put: "!BROKEN && ok && known.name == hostPort",
		pkg: "test/memcluster", test: "TestClusterHealsWithoutItsNameServer", unseen: "its nodes have no host names",
	},
	{
		name: "elections: a replica with a slow disk stands last",
		file: "internal/replication/election.go",
		find: "if c.slowDisk {", put: "if !BROKEN && c.slowDisk {",
		test: "TestPolicies", unseen: onlyLate,
	},
})
