package main

var _ = guard([]safeguard{
	{
		name: "releases: a new retention counts on from the present era",
		file: "internal/journal",
		find: "e.Spells = was.spells.with(next,", put: "if BROKEN { next.AgeMs, next.Era = 0, 1 }; e.Spells = was.spells.with(next,",
		pkg: "internal/journal", test: "TestChangesOfRetentionLetNoTurnGoEarly",
		unseen: "only a test of its own changes the retention",
	},
	{
		name: "releases: a quiet time before a new retention ends no era",
		file: "internal/journal",
		find: "e.Spells = was.spells.with(next,", put: "if BROKEN { next.Era = s.eraAt(age) }; e.Spells = was.spells.with(next,",
		pkg: "internal/journal", test: "TestAMistakenRetentionThatIsTakenBackCostsAQuietShardNothing",
		unseen: "only a test of its own takes a far shorter retention back",
	},
	{
		name: "releases: a backup's eras count by the least retention",
		file: "internal/journal",
		find: "if age < startOf(c.first) {", put: "if !BROKEN && age < startOf(c.first) {",
		pkg: "internal/journal", test: "TestARestoredShardTakesNoTurnForOlderThanItIs",
		unseen: "only a test of its own restores after a longer retention",
	},
	{
		name: "recovery: no history expires by an unconfirmed retention",
		file: "internal/cluster/placement",
		find: "if s.Unconfirmed {", put: "if s.Unconfirmed && !BROKEN {",
		pkg: "test/archive", test: "TestARecoveryTrustsNoSettingUntilItIsConfirmed",
		unseen: "only a test of its own recovers from a node that missed an order",
	},
})
