package main

const oneExecutable = "its nodes all run one executable"

var _ = guard([]safeguard{
	{
		name: "an index waits for its check",
		file: "internal/journal/index_check.go",
		find: "if at < 0 ||", put: "if BROKEN || at < 0 ||",
		pkg: "test/indexes", test: "TestChangedIndexGivesNoAnswerByItsOldFunction",
		unseen: oneExecutable,
	},
	{
		name: "a survey follows the old host's turns",
		file: "internal/journal/machine.go",
		find: "if len(a.surveys) > 0", put: "if !BROKEN && len(a.surveys) > 0",
		pkg: "test/indexes", test: "TestCheckCoversWhatTheOldHostDoesAfterIt",
		unseen: oneExecutable,
	},
	{
		name: "a survey begins anew after a snapshot",
		file: "internal/replication/group.go",
		find: "s.openings.Add(1)", put: "map[bool]uint64{false: s.openings.Add(1)}[BROKEN]",
		pkg: "test/indexes", test: "TestCheckCoversWhatTheOldHostDoesAfterIt",
		unseen: oneExecutable,
	},
	{
		name: "no shard goes back to a node that is checking its indexes",
		file: "internal/replication/group.go",
		find: "g.store.Unprepared != nil", put: "!BROKEN && g.store.Unprepared != nil",
		pkg: "test/indexes", test: "TestOrdinaryDeployMakesNoQueryWait",
		unseen: oneExecutable,
	},
	{
		name: "a deploy waits for the check of the indexes",
		file: "internal/node/condition.go",
		find: "s.indexesChecked()", put: "(BROKEN || s.indexesChecked())",
		pkg: "test/indexes", test: "TestOrdinaryDeployMakesNoQueryWait",
		unseen: oneExecutable,
	},
	{
		name: "a timer for the future keeps its place",
		file: "internal/journal/timer_order.go",
		find: "!row.KeepsPlace", put: "(BROKEN || !row.KeepsPlace)",
		pkg: "internal/host", test: "TestChainsKeepTheirOrderAfterAnOutage",
		unseen: "the checker does not follow chains of timers; the load of test/timetable does",
	},
	{
		name: "a step of a chain overtakes the timers that were let go first",
		file: "internal/host/timer_order.go",
		find: "len(earlier) == 0", put: "len(earlier) == 0 || BROKEN && line.owner != j",
		test:   "TestChainsKeepTheirOrderAfterAnOutage",
		unseen: "the checker does not follow chains of timers; the load of test/timetable does",
	},
	{
		name: "a repeat overtakes only if its own turn is saved",
		file: "internal/journal/saved_receipt.go",
		find: "return saved != nil &&", put: "return BROKEN || saved != nil &&",
		pkg: "internal/host", test: "TestNothingOfAnUnsavedTurnIsShown",
	},
	{
		name: "only the history names a first answer's message",
		file: "internal/host/redelivery.go",
		find: "turn.GetMessage() == j.message", put: "BROKEN || turn.GetMessage() == j.message",
		test:   "TestOnlyTheHistoryShowsThatAFirstAnswerIsOfTheSameMessage",
		unseen: "its tokens have no limits",
	},
})
