package main

const inItsOwnTest = "only its own test of recoveries, and no seed of a sweep, has two histories or this setting"

var _ = guard([]safeguard{
	{
		name: "histories: one that has met another does not serve",
		file: "internal/cluster/directory/meetings.go",
		find: "WithholdLease(!m.Serves() ||", put: "WithholdLease(!BROKEN && !m.Serves() ||",
		pkg: "test/memcluster", test: "TestBugRecoveredOnBothSides",
		unseen: inItsOwnTest,
	},
	{
		name: "histories: a meeting outlasts a restart",
		file: "internal/cluster/directory/meetings.go",
		find: "m := decodeMeetings(&saved)", put: "m := decodeMeetings(&saved)\nif BROKEN {\nm.Met = nil\n}",
		pkg: "test/memcluster", test: "TestAbandonedRecoveryIsUndoneByAnother",
		unseen: inItsOwnTest,
	},
	{
		name: "histories: a meeting spreads through its history",
		file: "internal/cluster/recovery/history.go",
		find: "if peer.Own.ID == m.Own.ID {", put: "if !BROKEN && peer.Own.ID == m.Own.ID {",
		pkg: "test/memcluster", test: "TestMeetingSpreadsThroughAHistory",
		unseen: inItsOwnTest,
	},
	{
		name: "histories: nodes that are not in each other's rosters meet too",
		file: "internal/cluster/directory/meetings.go",
		find: "d.Sighted(m.ID, m.History, false)", put: "if !BROKEN {\nd.Sighted(m.ID, m.History, false)\n}",
		pkg: "test/memcluster", test: "TestBugRemovedNodeRecoversASecondCluster",
		unseen: inItsOwnTest,
	},
	{
		name: "histories: no rival's node goes over",
		file: "internal/cluster/recovery/history.go",
		find: "|| !HistoryOf(to).Continues(from.History)", put: "|| !BROKEN && !HistoryOf(to).Continues(from.History)",
		pkg: "internal/cluster/recovery", test: "TestEveryOrderOfRecoveriesAndGreetings",
		unseen: inItsOwnTest,
	},
	{
		name: "histories: no node that was given up goes over",
		file: "internal/cluster/recovery/history.go",
		find: "return to.Seated(node) ||", put: "return BROKEN || to.Seated(node) ||",
		pkg: "test/memcluster", test: "TestAbandonedRecoveryIsUndoneByAnother",
		unseen: inItsOwnTest,
	},
	{
		name: "histories: no frame passes between them",
		file: "internal/transport/history.go",
		find: "return t.historyFor(f.kind)", put: "return !BROKEN && t.historyFor(f.kind)",
		pkg: "internal/transport", test: "TestOnlyGreetingsPassBetweenHistories",
		unseen: inItsOwnTest,
	},
	{
		name: "histories: no mark of one convicts a disk of another",
		file: "internal/cluster/membership/lease.go",
		find: "estranged := ", put: "estranged := !BROKEN && ",
		pkg: "test/memcluster", test: "TestRecoveredCopyConvictsNoOriginal",
		unseen: inItsOwnTest,
	},
	{
		name: "histories: no shard restarts from the store of another",
		file: "internal/cluster/directory/survey.go",
		find: "if !history.Continues(", put: "if !BROKEN && !history.Continues(",
		pkg: "internal/cluster/directory", test: "TestStoreWithoutATableShowsItsHistory",
		unseen: inItsOwnTest,
	},
	{
		name: "old folders: every group restarts",
		file: "internal/cluster/placement/salvage.go",
		find: "&& !terms.OldFolders;", put: "&& (BROKEN || !terms.OldFolders);",
		pkg: "test/memcluster", test: "TestGoingBackToOldFolders",
		unseen: inItsOwnTest,
	},
	{
		name: "tokens: a shard that goes on fences again above the floor",
		file: "internal/node/history.go",
		find: "l.directory.TokenFloor() == floor;", put: "BROKEN || l.directory.TokenFloor() == floor;",
		pkg: "test/memcluster", test: "TestTokensAbove",
		unseen: inItsOwnTest,
	},
	{
		name: "reboot: a disk is trusted on the setting only if it is on",
		file: "internal/cluster/witness/evidence.go",
		find: "return t.DisksNeverRestored &&", put: "return (BROKEN || t.DisksNeverRestored) &&",
		pkg: "test/memcluster", test: "TestDisksNeverRestoredCanBeChanged",
		unseen: inItsOwnTest,
	},
})
