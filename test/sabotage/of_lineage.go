package main

const noRunningCopies = "no simulated machine is copied while it runs"

var _ = guard([]safeguard{
	{
		name: "lineage: a snapshot must descend from what it replaces",
		file: "internal/replication",
		find: "if ancestors != nil {", put: "if !BROKEN && ancestors != nil {",
		test:   "TestOriginalRefusesTheSnapshotOfACopy",
		unseen: noRunningCopies,
	},
	{
		name: "lineage: it outlives the log while a replica lags",
		file: "internal/replication",
		find: "put(b, lineageKey(shard, epoch, lastOf(row)), row)", put: "if !BROKEN {\nput(b, lineageKey(shard, epoch, lastOf(row)), row)\n}",
		test:   "TestSoundSnapshotNeedsNoMajorityAndLeavesNoLineageBehind",
		unseen: "its nodes all come back, and then the sender has a majority without the receiver",
	},
})
