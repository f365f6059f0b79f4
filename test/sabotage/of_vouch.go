package main

var _ = guard([]safeguard{
	{
		name: "vouch: it reaches the directory from any node",
		file: "internal/cluster/directory",
		find: "from != 0 && leadsTo(", put: "!BROKEN && from != 0 && leadsTo(",
		pkg: "test/memcluster", test: "TestVouchForAnyNodeLeapsTheTableOnce",
		unseen: onlyTrueVouches,
	},
	{
		name: "vouch: only a whole table crosses its leap",
		file: "internal/cluster/directory",
		find: "base >= t.LeaptTo", put: "(BROKEN || base >= t.LeaptTo)",
		test:   "TestOnlyAWholeTableCrossesALeap",
		unseen: onlyTrueVouches,
	},
	{
		name: "vouch: a lone copy keeps its table from an accuser",
		file: "internal/cluster/directory",
		find: "return !d.store.Peers.AccusedBy(to) ||", put: "return BROKEN || !d.store.Peers.AccusedBy(to) ||",
		pkg: "test/memcluster", test: "TestVouchedCopyDoesNotHandItsTableToAMember",
		unseen: onlyTrueVouches,
	},
})
