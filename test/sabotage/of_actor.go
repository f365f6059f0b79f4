package main

var _ = guard([]safeguard{
	{
		name: "frozen: the forms of a value must agree",
		file: "internal/migrate/frozen",
		find: "err != nil || !Equal(into, value)", put: "!BROKEN && (err != nil || !Equal(into, value))",
		pkg: "actor", test: "TestValueOfEitherFormIsNeverGuessed",
		unseen: soundValues,
	},
	{
		name: "memory: a scan reads a page at a time",
		file: "actor",
		find: "&& size < scanPage", put: "&& (BROKEN || size < scanPage)",
		test:   "TestBugScansOutgrowMemory",
		unseen: "it does not measure memory",
	},
})
