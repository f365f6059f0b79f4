package main

var _ = guard([]safeguard{
	{
		name: "memory: lines in a head",
		file: "internal/gateway/express",
		find: "if c.pastHead.Load() ||", put: "if BROKEN || c.pastHead.Load() ||",
		test:   "TestHeadsAreLimitedInLinesAndBodiesAreNot",
		unseen: "it does not measure memory",
	},
})
