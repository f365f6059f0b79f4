package main

var _ = guard([]safeguard{
	{
		name: "packed: an activation takes its actor out of the cache",
		file: "internal/journal",
		find: "slot.at = packedPlace{}", put: "if !BROKEN { slot.at = packedPlace{} }",
		test:   "TestPackedActorComesBackOnceAndAsItWasLastPacked",
		unseen: "its hosts have room to pack each actor again",
	},
	{
		name: "packed: an actor keeps the filter of its ids",
		file: "internal/journal",
		find: "if flags&packedHasState != 0 {", put: "if BROKEN {\na.names.hashes = nil\n}\nif flags&packedHasState != 0 {",
		pkg: "internal/host", test: "TestPackedActorsGoOnWhereTheyLeftOff", seed: 8000001,
	},
})
