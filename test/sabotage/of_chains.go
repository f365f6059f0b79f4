package main

var _ = guard([]safeguard{
	{
		name: "chain: a call follows a possible repeat only in its batch",
		file: "client/chain.go",
		find: "k.boarding = false", put: "k.boarding = BROKEN",
		pkg: "test/chains", test: "TestDefaultOrderHoldsThroughFailoversAndLateCopies",
	},
	{
		name: "chain: a repeat is passed only if its predecessor has had its turn",
		file: "internal/host/links.go",
		find: "// after an error the successor takes the long way", put: "\nif BROKEN && receipt == nil { continue }",
		pkg: "test/chains", test: "TestDefaultOrderHoldsThroughFailoversAndLateCopies",
	},
	{
		name: "chain: a repeat behind a repeat is passed only if that one is",
		file: "internal/host/links.go",
		find: "case p.Request != 0 && !a.vouches(p, receipt):", put: "case !BROKEN && p.Request != 0 && !a.vouches(p, receipt):",
		pkg: "test/chains", test: "TestDefaultOrderHoldsThroughFailoversAndLateCopies",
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
