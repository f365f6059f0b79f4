package main

var _ = guard([]safeguard{
	{
		name: "memtable: a row that has changed in memory is not flushed",
		file: "internal/storage/memtable",
		find: "s.version(l.rows[i]).check()", put: "if !BROKEN { s.version(l.rows[i]).check() }",
		pkg: "internal/storage/memtable", test: "TestRowThatChangesInMemoryNeverLeavesTheTable",
		unseen: "its memory does not flip",
	},
})
