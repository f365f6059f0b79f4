package main

var _ = guard([]safeguard{
	{
		name: "a batch's successors share a refusal",
		file: "internal/gateway/router",
		find: "case shared != nil:", put: "case !BROKEN && shared != nil:",
		test:   "TestSuccessorsInABatchShareARefusalAtOnce",
		unseen: "a late refusal breaks no promise",
	},
	{
		name: "size of a batch's replies",
		file: "internal/gateway",
		find: "p.replies+r.ReplyBytes() > limits.Answer", put: "!BROKEN && p.replies+len(r.Ack.Reply) > limits.Answer",
		pkg: "test/sizes", test: "TestBatchGetsItsRepliesInSeveralResponses",
		unseen: "it takes more replies than a client will read",
	},
	{
		name: "a request names its cluster",
		file: "internal/gateway",
		find: "case meant != id[0]:", put: "case !BROKEN && meant != id[0]:",
		test:   "TestRequestForAnotherClusterIsNotServed",
		unseen: "it takes a second cluster",
	},
	{
		name: "browsers: no other site operates a node without keys",
		file: "internal/gateway",
		find: "if !fromBrowser(r.Header) {", put: "if BROKEN || !fromBrowser(r.Header) {",
		pkg: "internal/gateway", test: "TestBugCrossSite",
		unseen: "it has no attackers",
	},
	{
		name: "tokens: a request that has waited is checked again",
		file: "internal/gateway",
		find: "if x.gateway.Keys == nil {", put: "if BROKEN || x.gateway.Keys == nil {",
		pkg: "test/security", test: "TestBugRevokedWatcher",
		unseen: "it has no attackers",
	},
	{
		name: "shares: slow bodies make room",
		file: "internal/gateway",
		find: "if bytes <= 0 {", put: "if BROKEN || bytes <= 0 {",
		pkg: "test/security", test: "TestBugSlowBodiesKeepOutBatches",
		unseen: "its clients have one token",
	},
	{
		name: "shares: room is kept for a refused token",
		file: "internal/gateway",
		find: "if latest == nil {", put: "if BROKEN || latest == nil {",
		pkg: "internal/gateway", test: "TestATokenThatHoldsMoreMakesRoomForAnother",
		unseen: "its clients have one token",
	},
	{
		name: "shares: a heavy token's waits are short",
		file: "internal/gateway",
		find: "if f.account.held() <=", put: "if BROKEN || f.account.held() <=",
		pkg: "internal/gateway", test: "TestATokenThatHoldsMoreMakesRoomForAnother",
		unseen: "its clients have one token",
	},
	{
		name: "memory: pages at the gateway",
		file: "internal/gateway",
		find: "return n <= smallResponse ||", put: "return BROKEN || n <= smallResponse ||",
		test:   "TestHistoriesAreBounded",
		unseen: "it does not measure memory",
	},
})
