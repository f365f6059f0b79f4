package main

var _ = guard([]safeguard{
	{
		name: "no denial after a doubtful try",
		file: "internal/gateway/router",
		find: "c.doubtful && ", put: "!BROKEN && c.doubtful && ",
		test:   "TestNotAppliedIsNeverSaidAfterADoubtfulTry",
		unseen: "it takes a failover and then a rejection",
	},
	{
		name: "the router's circuit breaker",
		file: "internal/gateway/router",
		find: "time.Since(s.since) <= openAfter", put: "BROKEN || time.Since(s.since) <= openAfter",
		test:   "TestRequestsForStrandedShardsCrowdOutNoOthers",
		unseen: clientManners,
	},
	{
		name: "router: a time-out ends a route",
		file: "internal/gateway/router",
		find: "r.finder.forget(rt, c, to)", put: "if !BROKEN { r.finder.forget(rt, c, to) }",
		pkg: "internal/gateway/router", test: "TestATimeOutAloneEndsARoute",
		unseen: "its clients are many, and patient",
	},
	{
		name: "lease at the answer",
		file: "internal/gateway/router",
		find: "err != nil { // a starved node", put: "!BROKEN && err != nil { // a starved node",
		pkg: "internal/node", test: "TestStarvedGatewayInAMinorityPassesOnNoLateAnswer",
		unseen: "the checker judges only requests that began 5 s after a cut",
	},
	{
		name: "probes are held until there is news",
		file: "internal/gateway/router",
		find: "if hosted.Version == probe.Known {", put: "if !BROKEN && hosted.Version == probe.Known {",
		pkg: "internal/gateway/router", test: "TestSearchesCostTheReplicasNextToNothingHoweverManyShardsHaveNoHost",
		unseen: "it takes hundreds of nodes to bury one",
	},
})
