package main

const noDeadBytesDamaged = "it takes damage to a part of the log that no start replays"

var _ = guard([]safeguard{
	{
		name: "quotes: none reaches into another segment",
		file: "internal/storage/wal",
		find: "return p.Segment == l.start.Segment &&", put: "return (BROKEN || p.Segment == l.start.Segment) &&",
		pkg: "internal/storage/disk", test: "TestNoQuoteReachesBackAcrossTheStartOfAReplay", seed: 1,
	},
	{
		name: "quotes: none reaches across a cut",
		file: "internal/storage/wal",
		find: "&& !p.Before(l.cut) &&", put: "&& (BROKEN || !p.Before(l.cut)) &&",
		pkg: "internal/storage/disk", test: "TestNoQuoteReachesBackAcrossTheStartOfAReplay",
		unseen: noDeadBytesDamaged,
	},
	{
		name: "quotes: none while a cut is made",
		file: "internal/storage/wal",
		find: "l.cutting = true", put: "l.cutting = !BROKEN",
		pkg: "internal/storage/disk", test: "TestNoQuoteReachesBackAcrossTheStartOfAReplay",
		unseen: noDeadBytesDamaged,
	},
	{
		name: "quotes: a segment counts what they save",
		file: "internal/storage/wal",
		find: "filled := written + saved", put: "if BROKEN { saved = 0 }\nfilled := written + saved",
		test:   "TestSegmentEndsWhereItWouldWithoutReferences",
		unseen: "it starts no disk that is full to the last byte",
	},
	{
		name: "quotes: a segment with fewer zeros has its size",
		file: "internal/storage/wal",
		find: "_, err = file.WriteAt(zeros[:sector], size-sector)", put: "if !BROKEN { _, err = file.WriteAt(zeros[:sector], size-sector) }",
		test:   "TestNewSegmentGetsZerosOnlyForWhatItWillUse",
		unseen: "the runs whose log comes round have segments too small to get fewer",
	},
	{
		name: "quotes: an ended segment is as long as without",
		file: "internal/storage/wal",
		find: "err = seg.lengthen(", put: "if BROKEN { saved = 0 }\nerr = seg.lengthen(",
		test:   "TestEndedSegmentIsAsLongAsWithoutReferences",
		unseen: "it starts no disk that is full to the last byte",
	},
	{
		name: "quotes: only of the bytes that were logged",
		file: "internal/storage/disk",
		find: "if !ok || !q.areOf(entry) {", put: "if !ok || !BROKEN && !q.areOf(entry) {",
		test:   "TestRowsOfBytesThatTheLogLacksAreLoggedInFull",
		unseen: "a replica applies only what it has logged, so this is a second defence",
	},
	{
		name: "quotes: the rows have a checksum",
		file: "internal/storage/disk",
		find: "|| crc32.Checksum(rows, castagnoli) != checksum {", put: "|| !BROKEN && crc32.Checksum(rows, castagnoli) != checksum {",
		test:   "TestEntryThatReadsDifferentlyTheSecondTimeGivesNoRows",
		unseen: "its disks give the same bytes each time",
	},
	{
		name: "quotes: not before version 14",
		file: "internal/storage/disk",
		find: "if clusterVersion >= quotingVersion {", put: "if BROKEN || clusterVersion >= quotingVersion {",
		pkg: "test/memcluster", test: "TestRowsQuoteTheirEntryFromVersion14On",
		unseen: "it runs no earlier program",
	},
	{
		name: "quotes: the folder first names their format",
		file: "internal/storage/disk",
		find: "for d.folder.newest < quotingFormat &&", put: "d.DB.entries.quotable.Store(BROKEN)\nfor d.folder.newest < quotingFormat &&",
		test:   "TestQuotesBeginOnceTheFolderNamesTheirFormat",
		unseen: "it runs no earlier program",
	},
})
