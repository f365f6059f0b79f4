package main

var _ = guard([]safeguard{
	{
		name: "old disk: a restored machine holds no lease",
		file: "internal/node",
		find: "!l.disk.Restored()", put: "(BROKEN || !l.disk.Restored())",
		pkg: "test/memcluster", test: "TestBugRestoredLoneNodeAnswers",
		unseen: "no simulated machine has a hypervisor",
	},
})
