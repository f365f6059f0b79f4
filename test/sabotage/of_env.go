package main

var _ = guard([]safeguard{
	{
		name:   "restart: a private page",
		file:   "internal/base/env",
		find:   "own.Mode()&0o022 != 0",
		put:    "!BROKEN && own.Mode()&0o022 != 0",
		test:   "TestPageThatCouldBeForgedIsRefused",
		unseen: "simulated machines have one user",
	},
})
