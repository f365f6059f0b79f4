package main

var _ = guard([]safeguard{
	{
		name: "memory: lines in a head",
		file: "internal/gateway/express",
		find: "if c.pastHead.Load() ||", put: "if BROKEN || c.pastHead.Load() ||",
		test:   "TestHeadsAreLimitedInLinesAndBodiesAreNot",
		unseen: "it does not measure memory",
	},
	{
		name: "express: a field's value cannot begin another field",
		file: "internal/gateway/express",
		find: "if !inValue.all(value) { _ =", put: "if !BROKEN && !inValue.all(value) {\n_ =",
		test: "TestFieldsAreWrittenAsNetHTTPWritesThem", unseen: "its clients send no such values",
	},
	{
		name: "express: a handler's deadline ends with its request",
		file: "internal/gateway/express",
		find: "if !w.deadline.IsZero() { w.renewed", put: "if !BROKEN && !w.deadline.IsZero() {\nw.renewed",
		test: "TestEachAnswerLeavesAConnectionItsWholeIdleTime", unseen: "it costs only a connection",
	},
	{
		name: "express: the unread rest of a body is no request",
		file: "internal/gateway/express",
		find: "if body.missing > 0 {", put: "if !BROKEN && body.missing > 0 {",
		test: "TestALongBodyIsTheHandlersToRead", unseen: "the gateway reads every body, or hangs up",
	},
	{
		name: "gather: nothing waits for company at a low rate",
		file: "internal/gateway/router/gather.go",
		find: "return g.count > worthGathering", put: "return BROKEN || g.count > worthGathering",
		pkg: "internal/gateway/router", test: "TestOnlyWhatComesAtAHighRateIsGathered", unseen: "it costs only time",
	},
	{
		name: "gather: one caller's time-out does not become another's",
		file: "internal/gateway/router/intake.go",
		find: "return latest.Sub(earliest) <=", put: "return BROKEN || latest.Sub(earliest) <=",
		pkg: "internal/gateway/router", test: "TestAJoinedSendKeepsNearlyAllOfItsTime", unseen: "it costs only a retry",
	},
})
