package main

var _ = guard([]safeguard{
	{
		name: "a release of mail is for one history",
		file: "internal/host",
		find: "history != ident.History(q.History) ||", put: "!BROKEN && history != ident.History(q.History) ||",
		pkg: "internal/host", test: "TestReleaseOfMailDoesNotOutlastItsRecovery",
		unseen: noForcedRecovery,
	},
	{
		name: "a recovered receiver takes over the release that it has missed",
		file: "internal/journal",
		find: "if missed != nil {", put: "if !BROKEN && missed != nil {",
		pkg: "internal/host", test: "TestReleasedLossIsListedAgainOnlyIfItsMakingUpMayBeLost",
		unseen: noForcedRecovery,
	},
	{
		name: "a release is taken over only with the turn at which it came",
		file: "internal/journal",
		find: "turn.Token == r.Token", put: "(BROKEN || turn.Token == r.Token)",
		pkg: "internal/host", test: "TestReleaseIsTakenOverOnlyWithItsVeryTurn",
		unseen: noForcedRecovery,
	},
	{
		name: "a sum of beats is not skipped once a later beat is dropped",
		file: "internal/journal",
		find: "if m.Emptied == rootAndName(sum) {", put: "if !BROKEN && m.Emptied == rootAndName(sum) {",
		pkg: "internal/host", test: "TestSkipOfASumOfBeatsLosesNoLaterOne",
		unseen: noForcedRecovery,
	},
	{
		name: "no beat is dropped once a sum may be skipped",
		file: "internal/journal",
		find: "if err := f.reserve(r, sum, parked.Parked != nil);", put: "if BROKEN { return nil }; if err := f.reserve(r, sum, parked.Parked != nil);",
		pkg: "internal/host", test: "TestSkipOfASumOfBeatsLosesNoLaterOne",
		unseen: noForcedRecovery,
	},
	{
		name: "a turn knows that turns have been lost",
		file: "internal/host",
		find: "AfterLoss: sh.session.Hold().AfterLoss", put: "AfterLoss: !BROKEN && sh.session.Hold().AfterLoss",
		pkg: "test/calls", test: "TestSettleThatFindsLessOpenTakesNoFeeTwice",
		unseen: noForcedRecovery,
	},
})
