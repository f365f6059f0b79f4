package main

const noTokens = "it has no tokens"

var _ = guard([]safeguard{
	{
		name: "token limit: every send is judged last",
		file: "internal/gateway/grant.go",
		find: `err := x.needSend(s); err != nil {`, put: `err := x.needSend(s); !BROKEN && err != nil {`,
		test:   "TestSendIsRefusedIfItsTokenIsNarrowedWhileItsBodyArrives",
		unseen: noTokens,
	},
	{
		name: "token limit: messages",
		file: "internal/gateway/grant.go",
		find: `!x.grant.CoversMessage(message)`, put: `!BROKEN && !x.grant.CoversMessage(message)`,
		test:   "TestLimitsAreCheckedInsideAFrame",
		unseen: noTokens,
	},
	{
		name: "token limit: routes that span all actors",
		file: "internal/gateway",
		find: `case len(x.grant.KeyPrefixes) > 0:`, put: `case !BROKEN && len(x.grant.KeyPrefixes) > 0:`,
		pkg: "test/security", test: "TestEveryRouteIsClosedBeyondATokensLimits",
		unseen: noTokens,
	},
	{
		name: "token limit: keys at the host",
		file: "internal/gateway/router",
		find: `answer := f(api.WithVisible(`, put: `if BROKEN { request.Visible = nil }; answer := f(api.WithVisible(`,
		pkg: "test/security", test: "TestWhatSpansActorsShowsOnlyATokensKeys",
		unseen: noTokens,
	},
})
