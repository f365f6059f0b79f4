package main

var _ = guard([]safeguard{
	{
		name: "one wrong clock is outvoted",
		file: "internal/cluster/membership",
		find: "for _, r := range readings {", put: "if BROKEN {\nreturn own, own\n}\nfor _, r := range readings {",
		pkg: "test/misuse", test: "TestBugClockAheadFiresEarly",
		unseen: "its checker judges a timer by its host's clock",
	},
	{
		name: "a slow answer makes no timer early",
		file: "internal/cluster/membership",
		find: "reached.Before(earlier) {", put: "!BROKEN && reached.Before(earlier) {",
		pkg: "internal/cluster/membership", test: "TestBugSlowAnswerHidesClockError",
		unseen: "its checker judges a timer by its host's clock",
	},
	{
		name: "a damaged beat is dropped",
		file: "internal/cluster/membership",
		find: "if message[0] == checksumMessage {", put: "if BROKEN || message[0] == checksumMessage {",
		test:   "TestADamagedBeatIsDropped",
		unseen: "it damages no packet",
	},
	{
		name: "majority lease",
		file: "internal/cluster/membership",
		find: "m.clock.now() < instant(m.leaseEnd.Load())",
		put:  "BROKEN && m.leaseEnd.Load() > 0 || m.clock.now() < instant(m.leaseEnd.Load())",
		test: "TestOnlyTheMajorityKeepsTheLease", seed: 244,
	},
	{
		name: "no lease for a retired node",
		file: "internal/cluster/membership",
		find: "(retired || estranged", put: "(!BROKEN && retired || estranged",
		test:   "TestARetiredNodeGetsNoLeaseFromThoseThatKnow",
		unseen: "it never recovers by force",
	},
	{
		name: "twins: a copy that its original has outrun",
		file: "internal/cluster/membership",
		find: "return left.Syncs < mark &&", put: "return !BROKEN && left.Syncs < mark &&",
		pkg: "test/memcluster", test: "TestCopyThatHasMovedOftenIsStillACopy",
		unseen: "it runs no copy beside its original",
	},
	{
		name: "twins: only the home is heard",
		file: "internal/cluster/membership",
		find: "(home == 0 || home == place)", put: "(home == 0 || home == place || BROKEN)",
		test:   "TestWhichOfTwoProcessesCounts",
		unseen: "it runs no copy beside its original",
	},
})
