package main

const noBackupOnASmallDisk = "it takes no backup on a small disk"

var _ = guard([]safeguard{
	{
		name: "room: only pinned files count against a merge",
		file: "internal/storage/runs/pin.go", pkg: "internal/storage/disk",
		find: "return f.pins.Load() > 0", put: "return BROKEN || f.pins.Load() > 0",
		test: "TestRowsThatAreReplacedBesideASnapshotTakeNoRoom", unseen: noBackupOnASmallDisk,
	},
	{
		name: "room: a backup gives way to turns",
		file: "internal/journal/cut.go", pkg: "test/archive",
		find: "cs.db.Holders.Add(drop)", put: "cs.db.Holders.Add(func() { if !BROKEN { drop() } })",
		test: "TestABackupGivesWayToTurns", unseen: noBackupOnASmallDisk,
	},
	{
		name: "room: a base gives way to turns",
		file: "internal/archive/shipping/bases.go", pkg: "test/archive",
		find: "giveUp(errNoRoom) })()", put: "if !BROKEN { giveUp(errNoRoom) } })()",
		test: "TestABaseGivesWayToTurnsAndIsTakenAgain", unseen: noBackupOnASmallDisk,
	},
})
