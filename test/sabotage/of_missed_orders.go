package main

var _ = guard([]safeguard{
	{
		name: "forgotten: a recovered cluster may have a standby",
		file: "internal/base/api/archive.go", pkg: "test/archive",
		find: "|| a.MayBeFollowed != 0", put: "|| !BROKEN && a.MayBeFollowed != 0",
		test: "TestARecoveredPrimaryNeedsALeaseUntilItHasWritten", unseen: noStandby,
	},
	{
		name: "forgotten: an archive that was left gives no lease",
		file: "internal/archive/shipping/newest.go", pkg: "test/archive",
		find: "} else if left {", put: "} else if !BROKEN && left {",
		test: "TestARecoveredPrimaryGetsNoLeaseWhereItHadLeft", unseen: noStandby,
	},
	{
		name: "forgotten: a standby's request ends with its archive",
		file: "internal/archive/archive.go", pkg: "test/archive",
		find: "if clusterVersion < LeaseVersion {", put: "if BROKEN || clusterVersion < LeaseVersion {",
		test: "TestAStandbyThatIsGoneAsksNoLaterArchive", unseen: noStandby,
	},
	{
		name: "forgotten: a promotion looks for erasures up to its seal",
		file: "internal/archive/standby/promotion.go", pkg: "test/archive",
		find: "|| p.asked.IgnoreLaterErasures", put: "|| BROKEN && p.pinned || p.asked.IgnoreLaterErasures",
		test: "TestNoPromotionUndoesAnErasureUnasked", unseen: noStandby,
	},
	{
		name: "forgotten: a second start is no proof against the archive",
		file: "internal/archive/shipping/clearance.go", pkg: "test/archive",
		find: "&& t.Archive.Uncompared == 0 {", put: "&& (BROKEN || t.Archive.Uncompared == 0) {",
		test: "TestRebootedDisksWaitForTheirArchive", unseen: notArchived,
	},
	{
		name: "forgotten: only a cut shows that disks are not old",
		file: "internal/archive/shipping/witness.go", pkg: "test/archive",
		find: "&& seen.cut", put: "&& (BROKEN || seen.cut)",
		test: "TestOldDisksStopThoughTheyWroteARecordWithoutTheirShard", unseen: notArchived,
	},
	{
		name: "forgotten: a restarted node learns that its cluster ran on",
		file: "internal/archive/shipping/renewer.go", pkg: "test/archive",
		find: "&& a.RanOn != 0", put: "&& !BROKEN && a.RanOn != 0",
		test: "TestAClusterThatRanOnOutlivesACopyThatTookItsArchive", unseen: notArchived,
	},
})
