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
	{
		name: "an attempt whose own worker is killed is counted",
		file: "internal/worker/goworker/pool.go",
		find: `case next != nil && !(t.alone && wasKilled(err)):`, put: `case BROKEN && wasKilled(err) || next != nil && !(t.alone && wasKilled(err)):`,
		test:   "TestAnAttemptThatIsKilledAloneCounts",
		unseen: "no provider there has its worker killed at every attempt",
	},
	{
		name: "only a few runs of a handler compute at once",
		file: "internal/admission/gate.go",
		find: `if g.inside.Add(1) <= places {`, put: `if g.inside.Add(1) <= places || BROKEN {`,
		test:   "TestAGateBoundsOnlyRunsThatCompute",
		unseen: "computing takes no time there",
	},
})
