package main

var _ = guard([]safeguard{
	{
		name: "values: a name that was dropped cannot return",
		file: "internal/values/gate",
		find: "range values.Discards(own.Schema, recorded.Schema) {", put: "range values.Discards(own.Schema, recorded.Schema) {\nif BROKEN { break }",
		test: "TestVerdicts", unseen: soundValues,
	},
	{
		name: "values: a field that the reader lacks is not -0",
		file: "internal/values",
		find: "d.signs = true", put: "d.signs = !BROKEN",
		test: "TestAZeroKeepsItsSign", unseen: soundValues,
	},
	{
		name: "values: a zero that Go has left out is no worker's default",
		file: "internal/worker/shape",
		find: "case inner != nil && !written.Pointers[f.name]:", put: "case !BROKEN && inner != nil && !written.Pointers[f.name]:",
		test: "TestAZeroThatGoLeavesOutIsNoDefault", unseen: soundValues,
	},
	{
		name: "only a reader is told why a handler failed",
		file: "internal/gateway",
		find: "if e.Code == api.CodeHandlerFailed && !x.grant", put: "if !BROKEN && e.Code == api.CodeHandlerFailed && !x.grant",
		test: "TestOnlyAReaderIsToldWhyAHandlerFailed", unseen: "it has no tokens",
	},
})
