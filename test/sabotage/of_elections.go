package main

const onlyLate = "without it a shard is late, and only beside two faults that few runs draw"

var _ = guard([]safeguard{
	{
		name: "elections: no shard goes back to a leader that was degraded",
		file: "internal/replication/leading.go",
		find: "now < g.peers[r.ID].degradedUntil", put: "!BROKEN && now < g.peers[r.ID].degradedUntil",
		test: "TestShardIsNotHandedBackToALeaderThatWasDegraded", unseen: onlyLate,
	},
	{
		name: "elections: a hand-back waits for a prompt quorum",
		file: "internal/replication/handback.go",
		find: "if !g.quorumIsPrompt(now)", put: "if !BROKEN && !g.quorumIsPrompt(now)",
		test: "TestShardIsNotHandedBackWhileItsQuorumIsLate", unseen: onlyLate,
	},
	{
		name: "elections: a ballot waits for the vote that it needs",
		file: "internal/replication/ballot.go",
		find: "g.othersCanElect()", put: "(BROKEN || g.othersCanElect())",
		test: "TestBallotWaitsForASlowVoteThatEveryQuorumNeeds", unseen: onlyLate,
	},
})
