package main

var _ = guard([]safeguard{
	{
		name: "a slice that a gap may have written has no bridge",
		file: "internal/replication",
		find: "broken[i] = true", put: "broken[i] = !BROKEN",
		pkg: "internal/replication", test: "TestEachSliceHasItsOwnBridge",
		unseen: "its disks do not damage what is synced",
	},
	{
		name: "a recovery replays the slices that a gap left alone",
		file: "internal/cluster/placement",
		find: "return cutAtBridges(parts, usable)", put: "if BROKEN { return parts }; return cutAtBridges(parts, usable)",
		pkg: "internal/cluster/directory", test: "TestGapIsCrossedForJustTheSlicesThatItLeftAlone",
		unseen: "its disks do not damage what is synced",
	},
	{
		name: "a recovery that drops other actors' later turns is refused",
		file: "internal/cluster/directory",
		find: "request.CheckForgone(told); err != nil {", put: "request.CheckForgone(told); err != nil && !BROKEN {",
		pkg: "internal/cluster/directory", test: "TestRecoveryThatWouldDropOtherActorsTurnsIsRefused",
		unseen: "its disks do not damage what is synced",
	},
})
