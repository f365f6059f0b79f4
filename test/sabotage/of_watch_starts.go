package main

var _ = guard([]safeguard{
	{
		name: "watch: a host looks back only over its own turns",
		file: "internal/host",
		find: "if reached > 0 && then.Before(sh.began)", put: "if !BROKEN && reached > 0 && then.Before(sh.began)",
		pkg: "internal/host", test: "TestAHostSaysWhereAnActorWasSinceItHasHadIt",
		unseen: "its watches have positions, or ask at once",
	},
})
