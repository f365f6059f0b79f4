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
		name: "chain: one that overlaps another names all that are ahead",
		file: "client/chain.go",
		find: "ahead := k.prev.prev; ahead != nil;", put: "ahead := k.prev.prev; !BROKEN && ahead != nil;",
		pkg: "test/chains", test: "TestDefaultOrderHoldsThroughFailoversAndLateCopies", unseen: chainsJudge,
	},
	{
		name: "chain: an earlier batch's send stands for the rest only if that copy took its turn",
		file: "internal/gateway/chain.go",
		find: "earlier.Stamp(api.RequestAt(sent.Place))", put: "map[bool]uint64{false: earlier.Stamp(api.RequestAt(sent.Place))}[BROKEN]",
		pkg: "test/chains", test: "TestDefaultOrderHoldsThroughFailoversAndLateCopies", unseen: chainsJudge,
	},
	{
		name: "chain: neither the pace nor the size of a batch cuts it short",
		file: "client/chain.go",
		find: "if b.shut || b.most > 0 {", put: "if BROKEN || b.shut || b.most > 0 {",
		test: "TestPaceDoesNotCutAChainShort", unseen: clientManners,
	},
	{
		name: "chain: a slow actor's is short",
		file: "client/chain.go",
		find: "case room <= 0 ||", put: "case !BROKEN && room <= 0 ||",
		pkg: "test/chains", test: "TestSlowActorsChainDoesNotHoldUpOthers", unseen: clientManners,
	},
	{
		name: "chain: the others of its batch are answered early",
		file: "internal/gateway/send.go",
		find: "if x.chained && p.missing > 1 {", put: "if !BROKEN && x.chained && p.missing > 1 {",
		pkg: "test/chains", test: "TestActorThatTurnsSlowDoesNotHoldUpOthers", unseen: clientManners,
	},
})
