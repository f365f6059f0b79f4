package main

var _ = guard([]safeguard{
	{
		name: "fairness in the admission queue",
		file: "internal/admission",
		find: "f.time += t.Cost * q.spread[f.caller]", put: "if !BROKEN { f.time += t.Cost * q.spread[f.caller] }",
		test:   "TestScheduler",
		unseen: clientManners,
	},
	{
		name: "the admission queue refuses what has waited long",
		file: "internal/admission",
		find: "class == Client && r.now", put: "!BROKEN && class == Client && r.now",
		test:   "TestAFloodIsRefusedInTimeReportedAndForgotten",
		unseen: clientManners,
	},
	{
		name: "the admission queue's bound on memory",
		file: "internal/admission",
		find: "case t.Bytes > 0 &&", put: "case !BROKEN && t.Bytes > 0 &&",
		test:   "TestOneFlowCannotFillTheQueuesMemory",
		unseen: "it does not count a node's memory",
	},
	{
		name: "memory: a holder's threshold",
		file: "internal/admission",
		find: "if h == nil {\n\t\treturn 0", put: "if h == nil || BROKEN {\n\t\treturn 0",
		test:   "TestGreedyHoldersLeaveRoomForAModestOne",
		unseen: "it does not measure memory",
	},
	{
		name: "memory: a holder's release wakes its claims",
		file: "internal/admission",
		find: "h.shrunk.ring()", put: "if !BROKEN { h.shrunk.ring() }",
		pkg: "internal/admission", test: "TestAClaimThatWaitsForItsOwnHolderHoldsUpNoOther",
		unseen: "it takes a failed turn of megabytes",
	},
	{
		name: "memory: small claims pass large ones",
		file: "internal/admission/claim.go",
		find: "b.letPass()", put: "if !BROKEN { b.letPass() }",
		pkg: "internal/admission", test: "TestSmallClaimsWaitForOneRoundOfLargerOnesAtMost",
		unseen: "it takes states of megabytes",
	},
	{
		name: "memory: those that pass leave room for the first in line",
		file: "internal/admission",
		find: "if ps.held.Load()+", put: "if !BROKEN && ps.held.Load()+",
		pkg: "internal/admission", test: "TestTheLargestClaimIsNotPassedForEver",
		unseen: "it takes states of megabytes",
	},
	{
		name: "large work pays by instalments",
		file: "internal/admission",
		find: "q != nil && cost > 0", put: "!BROKEN && q != nil && cost > 0",
		test:   "TestLargeWorkWaitsForItsOwnCostAndNobodyElseDoes",
		unseen: clientManners,
	},
})
