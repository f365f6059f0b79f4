package main

var _ = guard([]safeguard{
	{
		name: "index loses an actor's old value",
		file: "internal/journal",
		find: `if !slices.ContainsFunc(entries, e.Equal) {`, put: `if !BROKEN && !slices.ContainsFunc(entries, e.Equal) {`,
		pkg: "test/indexes", test: "TestQueriesFollowEachTurn",
		seed: 1,
	},
	{
		name: "index voided by a host that lacks it",
		file: "internal/journal",
		find: `case !has && x.Stage != pb.Catalog_VOID:`, put: `case !BROKEN && !has && x.Stage != pb.Catalog_VOID:`,
		pkg: "test/indexes", test: "TestTurnsUnderAHostThatLacksTheIndexAreNotMissed",
		seed: 4,
	},
	{
		name: "index unready until it is built",
		file: "internal/journal",
		find: `if slices.Contains(s.indexWork.unbuilt, index) {`, put: `if !BROKEN && slices.Contains(s.indexWork.unbuilt, index) {`,
		pkg: "test/indexes", test: "TestBuildGoesOnThroughTurnsAndFailovers",
		seed: 8,
	},
	{
		name: "index unbuilt after a failover in its build",
		file: "internal/journal",
		find: `else if g.swept {`, put: `else if BROKEN || g.swept {`,
		pkg: "test/indexes", test: "TestBuildGoesOnThroughTurnsAndFailovers",
		unseen: "its builds are over in a few steps",
	},
	{
		name: "index rebuilt after a migration",
		file: "actor",
		find: `x.version, k.state.version(), x.kind)`, put: `x.version, map[bool]uint32{false: k.state.version()}[BROKEN], x.kind)`,
		pkg: "test/indexes", test: "TestMigrationRebuildsAnIndex",
		unseen: "its shipments have one version",
	},
	{
		name: "index cursor passes the slices before it",
		file: "internal/journal",
		find: `start[len(start)-1]++`, put: `if !BROKEN { start[len(start)-1]++ }`,
		pkg: "test/indexes", test: "TestCursorHoldsThroughASplitAndAFailover",
		seed: 1,
	},
	{
		name: "index queried only by readers of its type",
		file: "internal/gateway",
		find: `rs.serveQuery).to(typeReaders)`, put: `rs.serveQuery).to(map[bool]audience{false: typeReaders, true: anyToken}[BROKEN])`,
		test:   "TestWhoMayDoWhat",
		unseen: "it has no tokens",
	},
})
