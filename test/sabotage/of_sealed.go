package main

var _ = guard([]safeguard{
	{
		name: "the lobby's grace",
		file: "internal/transport/sealed",
		find: "time.Since(oldest.since) < l.grace", put: "!BROKEN && time.Since(oldest.since) < l.grace",
		pkg: "test/security", test: "TestABurstOfHonestCallersDoNotCloseEachOthersConnections",
		unseen: clientManners,
	},
	{
		name: "crowd: no stranger displaces the roster's callers",
		file: "internal/transport/sealed",
		find: "if err == nil && l.inRoster != nil", put: "if !BROKEN && err == nil && l.inRoster != nil",
		pkg: "internal/transport/sealed", test: "TestStrangersKeepNoPeerWaitingUntilItGivesUp",
		unseen: "it has no attackers",
	},
	{
		name: "descriptors: the API's share",
		file: "internal/transport/sealed",
		find: "s.taken >= max(s.most(), 1)", put: "!BROKEN && s.taken >= max(s.most(), 1)",
		pkg: "test/security", test: "TestAClientsConnectionsAreBounded",
		unseen: "its sockets and files need no descriptors",
	},
	{
		name: "connections: a greedy token makes room",
		file: "internal/transport/sealed",
		find: "if loser == nil {", put: "if BROKEN || loser == nil {",
		pkg: "test/security", test: "TestAClientWithAllConnectionsLocksOutNeitherMonitorsNorOtherTokens",
		unseen: "it has no attackers",
	},
	{
		name: "crowd: strangers' handshakes are few",
		file: "internal/transport/sealed",
		find: "make(chan struct{}, trustedHandshakes)", put: "make(chan struct{}, map[bool]int{false: trustedHandshakes, true: 1 << 20}[BROKEN])",
		pkg: "test/security", test: "TestBugPeerLobbiesOutgrowMemory",
		unseen: "it does not measure memory",
	},
	{
		name: "crowd: a challenge needs its proof",
		file: "internal/transport/sealed",
		find: "if err == nil && !l.network", put: "if err == nil && !BROKEN && !l.network",
		pkg: "test/security", test: "TestInACrowdOnlyANodeGetsAHandshake",
		unseen: "it does not measure memory",
	},
})
