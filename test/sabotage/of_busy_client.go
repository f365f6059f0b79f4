package main

var _ = guard([]safeguard{
	{
		name: "client: a retry passes the window that its successors fill",
		file: "client/gap.go",
		find: "if l.gapNoted ||", put: "if BROKEN || l.gapNoted ||",
		test: "TestRefusedMessagesPassTheSuccessorsThatWaitForThem", unseen: clientManners,
	},
	{
		name: "client: refused messages go ahead of newer ones",
		file: "client/sender.go",
		find: "return turnsAway(k.lastErr)", put: "return !BROKEN && turnsAway(k.lastErr)",
		test: "TestRefusedMessagesGoAheadOfNewerOnes", unseen: clientManners,
	},
	{
		name: "client: a late answer leaves a busy actor its calls in flight",
		file: "client/chain.go",
		find: "(failed || !l.overlaps)", put: "(BROKEN || failed || !l.overlaps)",
		test: "TestReachFallsOnlyIfAnAttemptRunsOutOrOthersWait", unseen: clientManners,
	},
	{
		name: "client: a late host gets fewer and larger batches",
		file: "client/sender.go",
		find: "max(s.requests/eagerRequests, 1)", put: "max(map[bool]int{false: s.requests}[BROKEN]/eagerRequests, 1)",
		test: "TestBusyActorsKeepUpWithAStrainedHost", unseen: clientManners,
	},
	{
		name: "client: nothing new goes behind a gap",
		file: "client/chain.go",
		find: "case l.head.attempts > 0 &&", put: "case !BROKEN && l.head.attempts > 0 &&",
		test: "TestNothingNewGoesBehindAGap", unseen: clientManners,
	},
	{
		name: "client: a refused chain goes again whole",
		file: "client/line.go",
		find: "return l.failures == 1 &&", put: "return !BROKEN && l.failures == 1 &&",
		test: "TestRefusedChainGoesAgainWholeAndThenItsHeadAlone", unseen: clientManners,
	},
	{
		name: "client: a window widens slowly after a long wait",
		file: "client/sender.go",
		find: "if waited > window.Target { s.jammed", put: "if !BROKEN && waited > window.Target {\ns.jammed",
		test: "TestSender", unseen: clientManners,
	},
	{
		name: "client: a late answer narrows the window only by its share",
		file: "internal/admission/window/window.go",
		find: "w.size -= max(excess*n/inFlight, 1)", put: "if BROKEN { n = inFlight }\nw.size -= max(excess*n/inFlight, 1)",
		pkg: "client", test: "TestSendersShareAHost", unseen: clientManners,
	},
	{
		name: "client: a good part of the window does not linger",
		file: "client/sender.go",
		find: "|| min(room, s.queued) >= worthwhile", put: "|| !BROKEN && min(room, s.queued) >= worthwhile",
		test: "TestSender", unseen: clientManners,
	},
	{
		name: "client: a busy actor's retry does not wait for its turn",
		file: "client/dispatch.go",
		find: "(l.failures == 0 || l.shard.breaker.open)", put: "(BROKEN || l.failures == 0 || l.shard.breaker.open)",
		test: "TestRefusedActorKeepsItsPlaceAheadOfABacklog", unseen: clientManners,
	},
	{
		name: "client: a line's last message counts by its age",
		file: "client/oldest_first.go",
		find: "|| &k.founded != l", put: "|| !BROKEN && &k.founded != l",
		test: "TestLastMessageOfALineGoesByItsAge", unseen: clientManners,
	},
	{
		name: "client: a detour has a window of its own",
		file: "client/routes.go",
		find: "to = sh.detour.by.detours", put: "to = sh.detour.by.detours\nif BROKEN { to = sh.detour.by.sender }",
		test: "TestDetourDelaysNoActorOfTheNodeThatItGoesBy", unseen: clientManners,
	},
	{
		name: "client: retries get a share of a full window",
		file: "client/sender.go",
		find: "s.window.Size()/retryShare", put: "map[bool]int{false: s.window.Size()}[BROKEN]/retryShare",
		test: "TestRetriesGetHalfOfAWindowThatFirstAttemptsFill", unseen: clientManners,
	},
	{
		name: "client: retries follow their shard",
		file: "client/routes.go",
		find: "&& sh.sender.passRetries(sh, to)", put: "&& !BROKEN && sh.sender.passRetries(sh, to)",
		test: "TestRetriesFollowTheirShardToANewHost", unseen: clientManners,
	},
	{
		name: "client: the inbox is emptied though nothing follows",
		file: "client/inbox.go",
		find: "d.mu.Lock() if d.emptyInbox() {", put: "d.mu.Lock()\nif !BROKEN && d.emptyInbox() {",
		test: "TestLastOfABurstLeavesThoughNoAnswerComes", unseen: clientManners,
	},
	{
		name: "client: each host has room of its own",
		file: "client/room.go",
		find: "return s.bytes < r.least &&", put: "return !BROKEN && s.bytes < r.least &&",
		test: "TestSlowHostDelaysOnlyItsOwnActors", unseen: clientManners,
	},
	{
		name: "client: a refused message returns to its host",
		file: "client/dispatch.go",
		find: "&& !k.refusedByHost {", put: "&& (BROKEN || !k.refusedByHost) {",
		test: "TestRefusedMessageReturnsToItsHost", unseen: clientManners,
	},
})
