package main

var _ = guard([]safeguard{
	{
		name: "memtable: a row that has changed in memory is not flushed",
		file: "internal/storage/memtable",
		find: "latest.check()", put: "if !BROKEN { latest.check() }",
		pkg: "internal/storage/memtable", test: "TestRowThatChangesInMemoryNeverLeavesTheTable",
		unseen: "its memory does not flip",
	},
})
