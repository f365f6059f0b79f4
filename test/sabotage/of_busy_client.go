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
		find: "return last != nil && (last.Code", put: "return !BROKEN && last != nil && (last.Code",
		test: "TestRefusedMessagesGoAheadOfNewerOnes", unseen: clientManners,
	},
	{
		name: "client: the inbox is emptied though nothing follows",
		file: "client/inbox.go",
		find: "if c.mu.Lock(); c.emptyInbox() {", put: "if c.mu.Lock(); !BROKEN && c.emptyInbox() {",
		test: "TestLastOfABurstLeavesThoughNoAnswerComes", unseen: clientManners,
	},
})
