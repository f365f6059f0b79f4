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
