package main

var _ = guard([]safeguard{
	{
		name: "calls: a new history holds them",
		file: "internal/cluster/placement",
		find: "return s.History != s.CallsReleased", put: "return s.History != s.CallsReleased && !BROKEN",
		pkg: "test/calls", test: "TestNoCallLeavesAfterLostTurnsUntilItIsReleased",
		unseen: "its seeds lose no turns",
	},
	{
		name: "calls: one after an erased answer is parked",
		file: "internal/journal",
		find: "return vouched.Last <= erased.Last, err", put: "return vouched.Last <= erased.Last && !BROKEN, err",
		pkg: "test/calls", test: "TestErasureThatIsReplayedBeforeAFeeCollectsItOnce",
		unseen: "its erased actors make no calls",
	},
	{
		name: "calls: an answer is kept if its sequel fails",
		file: "internal/host",
		find: "if err := a.keepAnswer(j); err != nil {", put: "if BROKEN { sh.answer(j, api.Ack{}, why) } else if err := a.keepAnswer(j); err != nil {",
		pkg: "test/calls", test: "TestAnswerIsKeptForASequelThatFails",
		unseen: "its provider answers a repeat alike",
	},
	{
		name: "calls: a release names its hold",
		file: "internal/cluster/directory",
		find: "ident.History(history) != t.History:", put: "ident.History(history) != t.History && !BROKEN:",
		pkg: "test/calls", test: "TestReleaseOfOneHoldNeverReleasesALaterOne",
		unseen: "its seeds lose no turns",
	},
	{
		name: "calls: a name is its actor's own",
		file: "internal/base/app/call.go",
		find: "if c.Global {", put: "if c.Global || BROKEN {",
		pkg: "test/calls", test: "TestNameIsItsActorsOwnUnlessGlobal",
		unseen: "it has no global names to compare",
	},
	{
		name: "calls: a name is used once",
		file: "internal/journal",
		find: "case last.use == app.NameTaken:", put: "case last.use == app.NameTaken && !BROKEN:",
		pkg: "test/calls", test: "TestOneNameIsOneCall",
		unseen: "its accounts use no name twice",
	},
	{
		name: "calls: another host is in doubt",
		file: "internal/journal",
		find: "call.Call.GetUnsentUnder() != uint64(s.token)", put: "call.Call.GetUnsentUnder() == 0 || call.Call.GetUnsentUnder() != uint64(s.token) && !BROKEN",
		pkg: "test/calls", test: "TestCallEndsAndSaysWhetherTheServiceMayHaveActed",
		unseen: "its calls are not bounded",
	},
	{
		name: "calls: an attempt under way is awaited",
		file: "internal/host",
		find: "case stopped && !underWay:", put: "case stopped && (!underWay || BROKEN):",
		pkg: "test/calls", test: "TestAnswerOnItsWayWinsOverACancellation",
		unseen: "its calls are not bounded",
	},
	{
		name: "calls: deadlines pause under the hold",
		file: "internal/journal",
		find: "fromMs <= deadline {", put: "!BROKEN && fromMs <= deadline {",
		pkg: "test/calls", test: "TestDeadlinesPauseUnderTheHold",
		unseen: "its calls are not bounded",
	},
	{
		name: "duplicates: a call's own retry is none",
		file: "client",
		find: "slices.Contains(*own, o.ack.TakenIn)", put: "slices.Contains(*own, o.ack.TakenIn) && !BROKEN",
		pkg: "test/memcluster", test: "TestDuplicateCountsOtherCallsAndNotRetries",
		unseen: "it records what the nodes answer",
	},
})
