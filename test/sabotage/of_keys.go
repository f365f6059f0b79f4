package main

var _ = guard([]safeguard{
	{
		name: "keys: a rotation makes no authority without limits",
		file: "internal/transport/keys",
		find: "len(limits.names) == 0", put: "!BROKEN && len(limits.names) == 0",
		pkg: "internal/transport/keys", test: "TestRotationMakesNoAuthorityWithoutLimits",
		unseen: noAnswerShows,
	},
})
