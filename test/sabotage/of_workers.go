package main

var _ = guard([]safeguard{
	{
		name: "a step that was run ahead serves only its own input",
		file: "internal/host",
		find: `step.Serves(j.message, &in) &&`, put: `(BROKEN && step.Done.Load() || step.Serves(j.message, &in)) &&`,
		pkg: "test/workers", test: "TestStepsThatAreRunAheadChangeNoAnswer",
		seed: 7000001,
	},
	{
		name:   "a worker's other steps go on without one that stalls",
		file:   "internal/worker",
		find:   `case m.stuck >= stallAfter && m.duty == sharing:`,
		put:    `case !BROKEN && m.stuck >= stallAfter && m.duty == sharing:`,
		test:   "TestOneActorsTroubleIsItsOwn",
		unseen: clientManners,
	},
	{
		name: "a step that was in a worker as it ended is repeated alone",
		file: "internal/worker",
		find: `(overran || m.alone)`, put: `(BROKEN || overran || m.alone)`,
		test:   "TestOneActorsTroubleIsItsOwn",
		unseen: "a failure consumes no message",
	},
	{
		name: "a worker's answer is used only for the frame that it names",
		file: "internal/worker/steps.go",
		find: `frame != c.frames`, put: `!BROKEN && frame != c.frames`,
		pkg: "internal/worker", test: "TestAnAnswerForAnotherTurnIsNeverUsed",
		unseen: "its workers never lose count",
	},
	{
		name:   "a worker with other types is not used",
		file:   "internal/worker",
		find:   `case manifest != nil && !bytes.Equal(manifest, c.hello.Manifest):`,
		put:    `case !BROKEN && manifest != nil && !bytes.Equal(manifest, c.hello.Manifest):`,
		test:   "TestAPoolWithoutWorkersSaysSoUntilOneStarts",
		unseen: "its workers only claim to have other types",
	},
	{
		name: "a worker's value has every field",
		file: "internal/worker/shape",
		find: `f.fallback == nil || d.source == Worker`, put: `f.fallback == nil || !BROKEN && d.source == Worker`,
		test:   "TestAWorkerMustGiveEveryField",
		unseen: soundValues,
	},
	{
		name:   "a worker's zero outlasts a rollback if its default is another",
		file:   "internal/worker/shape",
		find:   `f.boxed = !f.isBlank(reflect.ValueOf(value).Elem())`,
		put:    `f.boxed = !BROKEN && !f.isBlank(reflect.ValueOf(value).Elem())`,
		test:   "TestAnotherReleasesValueIsNeverGuessedAt",
		unseen: soundValues,
	},
	{
		name: "a worker's new field is not made up",
		file: "internal/worker/shape",
		find: `saved := written == nil || inner != nil;`, put: `saved := BROKEN || written == nil || inner != nil;`,
		test:   "TestAnotherReleasesValueIsNeverGuessedAt",
		unseen: soundValues,
	},
})
