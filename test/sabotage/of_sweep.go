package main

const noOldValues = "its clusters have no values of an earlier release"

var _ = guard([]safeguard{
	{
		name: "schema's row with its first use",
		file: "internal/journal",
		find: "if !a.s.hasSaved(", put: "if !BROKEN && !a.s.hasSaved(",
		test:   "TestBackupHasEachValuesSchema",
		unseen: "the checker would see only a value that waits",
	},
	{
		name:   "schema's row is counted on only once committed",
		file:   "internal/journal",
		find:   "g.turns = append(g.turns, turn)",
		put:    "if at := int(a.slice - a.s.desc.Range.Start); BROKEN { for _, known := range d.schemas { known.saved[at/64].Or(1 << (at % 64)) } }; g.turns = append(g.turns, turn)",
		test:   "TestSchemaOfADroppedOrLostTurnIsNotCountedOn",
		unseen: "one host's entries reach the log in order",
	},
	{
		name: "schema's row goes with a snapshot",
		file: "internal/journal",
		find: "spans = append(spans, span(k, d.Range))", put: "if !BROKEN || k != kindSchema { spans = append(spans, span(k, d.Range)) }",
		pkg: "test/sweep", test: "TestSweepUnderFaultsUndoesNoTurn",
		unseen: "the checker would see only a value that waits",
	},
	{
		name: "delta from the state as it is stored",
		file: "internal/journal",
		find: "whole != nil && a.parted", put: "whole != nil && a.parted && !BROKEN",
		test:   "TestLargeStateChangesByDeltasAcrossSchemas",
		unseen: "a delta seldom copies from a state's last bytes",
	},
	{
		name: "sweep waits for unsaved turns",
		file: "internal/host/sweep.go",
		find: "a.whenSaved(func(err error) { saved <- err })", put: "if BROKEN { saved <- nil } else { a.whenSaved(func(err error) { saved <- err }) }",
		pkg: "test/sweep", test: "TestSweepDoesNotUndoATurnThatIsNotYetSaved",
		unseen: noOldValues,
	},
	{
		name: "sweep brings no trimmed mail back",
		file: "internal/journal",
		find: "case len(w.Replaces) > 0:", put: "case len(w.Replaces) > 0 && !BROKEN:",
		test:   "TestSweepDoesNotBringBackMailThatWasTrimmedMeanwhile",
		unseen: noOldValues,
	},
	{
		name: "old value reopens its slice",
		file: "internal/journal",
		find: "d.keepsOld && !d.sweeps", put: "d.keepsOld && !d.sweeps && !BROKEN",
		test:   "TestOldMailThatIsParkedAfterTheSweepIsRewritten",
		unseen: noOldValues,
	},
	{
		name: "sweep does not close a slice that was reopened",
		file: "internal/journal",
		find: "if !p.touched[changed[0]] {", put: "if !p.touched[changed[0]] || BROKEN {",
		test:   "TestRowWrittenBehindTheSweepReopensItsSlice",
		unseen: noOldValues,
	},
	{
		name: "recovery takes back that the sweep has ended",
		file: "internal/cluster/placement/swept.go",
		find: "for _, s := range t.Shards {", put: "for _, s := range t.Shards { if BROKEN { break }",
		test:   "TestOnlyARecoveryTakesBackThatTheSweepHasEnded",
		unseen: noOldValues,
	},
})
