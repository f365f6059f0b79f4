package main

var _ = guard([]safeguard{
	{
		name: "a call that has waited for its worker is looked at again",
		file: "internal/host/calls.go",
		find: `if waited <= batchTime {`, put: `if BROKEN || waited <= batchTime {`,
		pkg: "test/poison", test: "TestACallThatWaitsForItsWorkerCanStillBeStopped",
		unseen: "its workers start at once",
	},
	{
		name: "a turn is dated once its worker is ready",
		file: "internal/worker/goworker/child.go",
		find: `} else if t.call.Redate != nil {`, put: `} else if !BROKEN && t.call.Redate != nil {`,
		pkg: "test/poison", test: "TestATurnThatWaitsForItsWorkerHasTheTimeOfItsStart",
		unseen: "its workers start at once",
	},
	{
		name: "a step is dated when a worker gets it",
		file: "internal/worker/member.go",
		find: `if r.Redate != nil {`, put: `if !BROKEN && r.Redate != nil {`,
		pkg: "test/workers", test: "TestAStepThatWaitsForAWorkerHasTheTimeOfItsStart",
		unseen: "it does not judge how old a turn's time is",
	},
	{
		name: "an interrupted attempt is not counted",
		file: "internal/host/calls.go",
		find: `!invoke.Is(found.err, invoke.Interrupted)`, put: `(BROKEN || !invoke.Is(found.err, invoke.Interrupted))`,
		pkg: "test/poison", test: "TestAFatalCallUsesUpNoAttemptOfOthers",
		unseen: "a call may give up there",
	},
})
