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
		name: "snapshot: it takes the tree that has its older window",
		file: "internal/storage/disk",
		find: "f.store.attached.rebase(w, f.tree)", put: "if !BROKEN { f.store.attached.rebase(w, f.tree) }",
		test:   "TestSnapshotFromWithinAFlushKeepsBothItsWindows",
		unseen: "its snapshots seldom outlast two flushes",
	},
	{
		name: "snapshot: its own runs hide the spans that it saw deleted",
		file: "internal/storage/disk",
		find: "files.deleted.Apply(deleted)", put: "if !BROKEN { files.deleted.Apply(deleted) }",
		test:   "TestRowsAreThoseOfAPlainMap",
		unseen: "its snapshots seldom outlast a flush",
	},
	{
		name: "snapshot: writes wait if snapshots hold too much",
		file: "internal/storage/disk",
		find: "return s.Total >= 3*f.window &&", put: "return !BROKEN && s.Total >= 3*f.window &&",
		test:   "TestOldSnapshotsKeepNoMemory",
		unseen: "it does not measure memory",
	},
	{
		name: "flush: a late one goes first",
		file: "internal/storage/disk",
		find: "if p == nil || !p.late() {", put: "if BROKEN || p == nil || !p.late() {",
		test:   "TestFlushGoesBeforeCopiesWhichStillAdvance",
		unseen: "its disks have no limit in bytes a second",
	},
	{
		name: "flush: other work never starves",
		file: "internal/storage/disk",
		find: "p.spent.Load() < turn && time.Now().Before(deadline)", put: "(BROKEN || p.spent.Load() < turn && time.Now().Before(deadline))",
		test:   "TestFlushGoesBeforeCopiesWhichStillAdvance",
		unseen: "its disks have no limit in bytes a second",
	},
	{
		name: "log: it yields to an erasure",
		file: "internal/replication",
		find: "return k.erasure > l.truncated &&", put: "return !BROKEN && k.erasure > l.truncated &&",
		pkg: "internal/journal", test: "TestErasedBytesLeaveALogThatIsKeptForAnAbsentReplica",
		unseen: noAnswerShows,
	},
	{
		name: "log: it yields to the disk's room",
		file: "internal/replication",
		find: "outlived || s.logs.drops(g.shard)", put: "outlived || !BROKEN && s.logs.drops(g.shard)",
		test:   "TestAbsenceCostsOnlyTheCopiesForWhichThereIsNoRoom",
		unseen: "its disks are never full",
	},
	{
		name: "log: a needed replica fetches only what its disk has room for",
		file: "internal/replication",
		find: "(!needed || ask.After < committed)", put: "(!needed || !BROKEN && ask.After < committed)",
		pkg: "internal/host", test: "TestNeededReplicaCatchesUpOnlyAsFarAsItsDiskHasRoom",
		unseen: "its disks are never full",
	},
	{
		name: "store: a recovery reads its survivors' disks first",
		file: "internal/cluster/directory",
		find: "if question.Reread && len(told.Shards) > 0 {", put: "if !BROKEN && question.Reread && len(told.Shards) > 0 {",
		test:   "TestNoPlanCountsOnASurvivorsUnreadDamage",
		unseen: "the survivor stops at the first read of the damage",
	},
})
