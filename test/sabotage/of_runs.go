package main

var _ = guard([]safeguard{
	{
		name: "runs: a filter has every key",
		file: "internal/storage/runs",
		find: "w.hashes = append(w.hashes, hashOf(key, w.file.seed))", put: "if !BROKEN || len(w.hashes) == 0 { w.hashes = append(w.hashes, hashOf(key, w.file.seed)) }",
		test: "TestRunsKeepToThePlainModel",
	},
	{
		name: "runs: a merge keeps every row",
		file: "internal/storage/runs",
		find: "if top.deleted && !keepDeletions {", put: "if top.deleted && !keepDeletions || BROKEN && top.rank == 1 {",
		test: "TestRunsKeepToThePlainModel",
	},
	{
		name: "runs: the newest row counts",
		file: "internal/storage/runs",
		find: "m.heap[i].rank > m.heap[j].rank", put: "m.heap[i].rank > m.heap[j].rank != BROKEN",
		test:   "TestRunsKeepToThePlainModel",
		unseen: "a row must be redacted after a flush, and read after the next",
	},
	{
		name: "runs: a deletion outlasts the rows under it",
		file: "internal/storage/runs",
		find: "keepDeletions := v.beneath || len(", put: "keepDeletions := v.beneath || !BROKEN && len(",
		test:   "TestRunsKeepToThePlainModel",
		unseen: "a receipt must be deleted, and merged without its older run",
	},
	{
		name: "runs: a merge brings back no deleted span",
		file: "internal/storage/runs",
		find: "if !slices.Equal(rest.overlapping(done), read) {", put: "if !BROKEN && !slices.Equal(rest.overlapping(done), read) {",
		test:   "TestRunsKeepToThePlainModel",
		unseen: "a span must be deleted in the middle of a merge's step",
	},
	{
		name: "runs: an adoption brings back no deleted span",
		file: "internal/storage/runs",
		find: "return next.cuts == cuts", put: "return BROKEN || next.cuts == cuts",
		test:   "TestAnAdoptionBringsBackNoDeletedSpan",
		unseen: "it starts from no earlier version's disk",
	},
	{
		name: "runs: a damaged page is no answer",
		file: "internal/storage/runs",
		find: "if f.checksum(offset, raw[:end+1]) != binary", put: "if !BROKEN && f.checksum(offset, raw[:end+1]) != binary",
		test:   "TestDamageFailsAReadAndNeverHidesARow",
		unseen: "the damage must hit the filter of an id that is repeated",
	},
	{
		name: "runs: a file is synced before it is listed",
		file: "internal/storage/runs",
		find: "w.err, w.out = errors.Join(w.out.Sync(), w.out.Close()), nil", put: "if !BROKEN { w.err = w.out.Sync() }\nw.err, w.out = errors.Join(w.err, w.out.Close()), nil",
		test:   "TestRunsKeepToThePlainModel",
		unseen: "without it a sound disk is set aside, and no answer is wrong",
	},
	{
		name: "runs: a purge reaches them",
		file: "internal/storage/disk",
		find: "ours = append(ours, runs.Span(s))", put: "if !BROKEN { ours = append(ours, runs.Span(s)) }",
		test:   "TestPurgeReachesTheRunsAndTheRowsBeneath",
		unseen: "it searches no files",
	},
	{
		name: "runs: an earlier release's rows are read",
		file: "internal/storage/disk",
		find: "is == runs.Deleted || !r.runs.Beneath()", put: "is == runs.Deleted || BROKEN || !r.runs.Beneath()",
		test:   "TestRowsBeneathAreReadWhileThereIsNoRoomToAdoptThem",
		unseen: "it starts from no earlier version's disk",
	},
	{
		name: "bar of a busy actor",
		file: "internal/journal",
		find: "d.actor.bars = bars{searches: surveyBarsAfter}", put: "if !BROKEN { d.actor.bars = bars{searches: surveyBarsAfter} }",
		test:   "TestABusyActorLooksForBarsOnlyIfItHasAny",
		unseen: "an actor must be busy for long in one activation, and then get a late copy of a failed message",
	},
})
