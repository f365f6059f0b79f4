package main

var _ = guard([]safeguard{
	{
		name: "releases: a new retention counts on from the present era",
		file: "internal/journal",
		find: "e.Spells = was.spells.with(next,", put: "if BROKEN { next.AgeMs, next.Era = 0, 1 }; e.Spells = was.spells.with(next,",
		pkg: "internal/journal", test: "TestChangesOfRetentionLetNoTurnGoEarly",
		unseen: "only a test of its own changes the retention",
	},
})
