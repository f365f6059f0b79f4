package main

var _ = guard([]safeguard{
	{
		name: "send keeps to its history",
		file: "internal/host",
		find: `if j.send.History != 0 {`, put: `if !BROKEN && j.send.History != 0 {`,
		pkg: "test/early", test: "TestSendIsAppliedOnlyInTheHistoryThatItNames",
		unseen: "its clients name no history",
	},
})
