package main

var _ = guard([]safeguard{
	{
		name: "a repair neither fills nor overloads the nodes that are left",
		file: "internal/cluster/placement/repair.go",
		find: "if old.State == Active {", put: "if old.State == Active && !BROKEN {",
		pkg: "test/memcluster", test: "TestRepairOfAZoneWaitsForCapacityAndSaysSo",
		unseen: "its nodes have no limits",
	},
})
