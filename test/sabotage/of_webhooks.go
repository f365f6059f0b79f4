package main

const ordersJudge = "the load of early events judges that, not the checker"

var _ = guard([]safeguard{
	{
		name: "not yet is no refusal",
		file: "actor",
		find: `errors.AsType[*app.NotYet](err); early {`, put: `errors.AsType[*app.NotYet](err); early && !BROKEN {`,
		pkg: "test/early", test: "TestNotYetLeavesTheIDFree",
		unseen: ordersJudge,
	},
	{
		name: "not yet bars delayed copies",
		file: "internal/host",
		find: `case attempt.Number != 0 &&`, put: `case !BROKEN && attempt.Number != 0 &&`,
		pkg: "test/early", test: "TestNotYetBarsItsSendersDelayedCopies",
		unseen: ordersJudge,
	},
	{
		name: "webhook has one id at every door",
		file: "internal/base/api",
		find: `case found != "" && found != *given:`, put: `case !BROKEN && found != "" && found != *given:`,
		pkg: "test/early", test: "TestEnvelopeMustAgreeWithItsBody",
		unseen: "its senders take their ids from the bodies",
	},
	{
		name: "markup keeps its calls' keys",
		file: "internal/base/app",
		find: `if bytes.Contains(json, []byte(m.plain)) {`, put: `if !BROKEN && bytes.Contains(json, []byte(m.plain)) {`,
		pkg: "internal/base/app", test: "TestUnescapedMarkupKeepsItsMeaningAndItsKeys",
		unseen: "it runs one release of the runtime",
	},
})
