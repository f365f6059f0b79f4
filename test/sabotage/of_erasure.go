package main

const plainDossiers = "the actors that it erases have no mail, timers or calls"

var _ = guard([]safeguard{
	{
		name: "an activation forgets its last erasure once the next is staged",
		file: "internal/journal/actor.go",
		find: `if d.erases {`, put: `if d.erases && !BROKEN {`,
		test:   "TestErasureByAProducerIsNotUndoneByTheEndOfACall",
		unseen: plainDossiers,
	},
	{
		name: "an erasure that an earlier release undid is finished",
		file: "internal/journal/sweep.go",
		find: `meta.BornAt < j.mendsBefore`, put: `meta.BornAt < j.mendsBefore && !BROKEN`,
		test:   "TestErasureThatAnEarlierReleaseUndidIsFinished",
		unseen: oneExecutable,
	},
	{
		name: "erasure drops parked mail",
		file: "internal/journal",
		find: `!found || err != nil || p.Record.GetErased()`, put: `BROKEN || !found || err != nil || p.Record.GetErased()`,
		pkg: "test/erasure", test: "TestErasedDataIsInNoAnswer",
		unseen: plainDossiers,
	},
	{
		name: "erasure lets a call finish",
		file: "internal/journal",
		find: `} else if old.Service == "" {`, put: `} else if BROKEN || old.Service == "" {`,
		pkg: "test/erasure", test: "TestPendingCallIsMadeAndItsSequelSkipped",
		unseen: plainDossiers,
	},
	{
		name: "erasure is not acknowledged with timers left",
		file: "internal/journal",
		find: `d.dropPending(t.timerName(), t.Record.From); !all {`, put: `d.dropPending(t.timerName(), t.Record.From); !all && !BROKEN {`,
		pkg: "test/erasure", test: "TestActorWithMoreTimersThanATurnCanCancelIsErased",
		unseen: plainDossiers,
	},
	{
		name: "erasure is marked in the feed",
		file: "internal/journal",
		find: `r.Erases = t.Output.Erases`, put: `r.Erases = t.Output.Erases && !BROKEN`,
		pkg: "test/erasure", test: "TestErasureIsARecordInTheFeed",
		seed: 1,
	},
	{
		name: "erasure takes its own role",
		file: "internal/gateway",
		find: `if message == api.EraseMessage {`, put: `if message == api.EraseMessage && !BROKEN {`,
		test:   "TestErasingTakesARoleOfItsOwn",
		unseen: "it has no tokens",
	},
	{
		name: "ids after an end: a later turn keeps them",
		file: "internal/journal",
		find: `if position == uint64(a.position) {`, put: `if BROKEN || position == uint64(a.position) {`,
		pkg: "test/erasure", test: "TestIDsAreForgottenOnlyOnceAnActorHasStayedEnded",
		unseen: noExpiry,
	},
	{
		name: "ids after an end: they outlast the retention",
		file: "internal/journal",
		find: `if before.Milliseconds() <=`, put: `if BROKEN { before = s.age() }; if before.Milliseconds() <=`,
		pkg: "test/erasure", test: "TestIDsOutlastTheClustersRetentionWhateverATypeSays",
		unseen: noExpiry,
	},
	{
		name: "a type's retention spares other types",
		file: "internal/journal",
		find: `actorType != e.actorType {`, put: `actorType != e.actorType && (!BROKEN || address == "") {`,
		pkg: "test/erasure", test: "TestTypeKeepsBodiesForItsOwnRetention",
		unseen: noExpiry,
	},
})
