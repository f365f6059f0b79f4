package main

var _ = guard([]safeguard{
	{
		name: "packed: an activation takes its actor out of the cache",
		file: "internal/journal",
		find: "slot.at = packedPlace{}", put: "if !BROKEN { slot.at = packedPlace{} }",
		test:   "TestPackedActorComesBackOnceAndAsItWasLastPacked",
		unseen: "its hosts have room to pack each actor again",
	},
	{
		name: "packed: an actor keeps the filter of its ids",
		file: "internal/journal",
		find: "if len(r.names) > 0 { a.names.hashes =", put: "if !BROKEN && len(r.names) > 0 {\na.names.hashes =",
		pkg: "internal/host", test: "TestPackedActorsGoOnWhereTheyLeftOff", seed: 8000001,
	},
	{
		name: "timers in memory: a scan keeps nothing if a timer was set meanwhile",
		file: "internal/journal/agenda_cache.go",
		find: "s.changes == read.changes &&", put: "(BROKEN || s.changes == read.changes) &&",
		test:   "TestATimerThatIsSetDuringAScanIsFoundByTheNext",
		unseen: "no commit comes within a scan's read, in virtual time",
	},
	{
		name: "timers in memory: one that finds no room is left to the disk",
		file: "internal/journal/agenda_cache.go",
		find: "s.rows = rows", put: "if s.rows = rows; BROKEN {\ns.untilMs = Never\n}",
		test:   "TestAScanFindsTheSameTimersInMemoryAsOnTheDisk",
		unseen: "its slices have few timers",
	},
})
