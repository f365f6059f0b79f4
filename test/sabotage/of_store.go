package main

var _ = guard([]safeguard{
	{
		name: "store: a compaction never fills the disk",
		file: "internal/storage/disk",
		find: "usage.AvailBytes >= kept+uint64(wanted) {", put: "BROKEN || usage.AvailBytes >= kept+uint64(wanted) {",
		test:   "TestCompactionThatDoesNotFitIsPutOff",
		unseen: "a node whose disk is full only stops",
	},
	{
		name: "store: a recovery reads its survivors' disks first",
		file: "internal/cluster/directory",
		find: "if question.Reread && len(told.Shards) > 0 {", put: "if !BROKEN && question.Reread && len(told.Shards) > 0 {",
		test:   "TestNoPlanCountsOnASurvivorsUnreadDamage",
		unseen: "the survivor stops at the first read of the damage",
	},
})
