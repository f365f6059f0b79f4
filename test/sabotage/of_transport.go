package main

var _ = guard([]safeguard{
	{
		name: "calls share writes",
		file: "internal/transport",
		find: "calls >= busyCalls", put: "!BROKEN && calls >= busyCalls",
		test:   "TestCallsThatAreReadyTogetherShareWrites",
		unseen: "it only costs time",
	},
	{
		name: "fetches: an answer that is not taken is given up",
		file: "internal/transport",
		find: "time.Since(since) >= patience", put: "!BROKEN && time.Since(since) >= patience",
		pkg: "internal/replication", test: "TestTheRoomForAnswersIsTakenBackFromFollowersThatStop",
		unseen: "its entries are small",
	},
	{
		name: "memory: answers between nodes",
		file: "internal/transport",
		find: "case len(f.payload) > smallAnswer &&", put: "case !BROKEN && len(f.payload) > smallAnswer &&",
		test:   "TestWhatThereIsNoMemoryForIsDroppedAndItsCallerTold",
		unseen: "it does not measure memory",
	},
})
