package main

const chainsJudge = "the simulator runs test/chains, which judges its own answers"

var _ = guard([]safeguard{
	{
		name: "chain: a call follows a possible repeat only in its batch",
		file: "client/chain.go",
		find: "k.boarding = false", put: "k.boarding = BROKEN",
		pkg: "test/chains", test: "TestDefaultOrderHoldsThroughFailoversAndLateCopies", unseen: chainsJudge,
	},
	{
		name: "chain: a repeat is passed only if its predecessor has had its turn",
		file: "internal/host/links.go",
		find: "case receipt == nil: return true", put: "case receipt == nil: return !BROKEN",
		pkg: "test/chains", test: "TestDefaultOrderHoldsThroughFailoversAndLateCopies", unseen: chainsJudge,
	},
	{
		name: "chain: a repeat behind a repeat is passed only if that one is",
		file: "internal/host/links.go",
		find: "return receipt.Request != p.Request", put: "return !BROKEN && receipt.Request != p.Request",
		pkg: "test/chains", test: "TestDefaultOrderHoldsThroughFailoversAndLateCopies", unseen: chainsJudge,
	},
	{
		name: "chain: neither the pace nor the size of a batch cuts it short",
		file: "client/chain.go",
		find: "if b.shut || b.most > 0 {", put: "if BROKEN || b.shut || b.most > 0 {",
		test: "TestDefaultOrderSendsAChainEachRoundTrip", unseen: clientManners,
	},
	{
		name: "chain: a slow actor's is short",
		file: "client/chain.go",
		find: "return link < int32(", put: "return BROKEN || link < int32(",
		pkg: "test/chains", test: "TestSlowActorsChainDoesNotHoldUpOthers", unseen: clientManners,
	},
})
