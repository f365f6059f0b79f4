package main

var _ = guard([]safeguard{
	{
		name: "old disk: the witnesses",
		file: "internal/cluster/witness",
		find: "p.said.GetMark() > e.syncs", put: "!BROKEN && p.said.GetMark() > e.syncs",
		test:   "TestOneWitnessConvictsAnOldCopy",
		unseen: "the leader's word nearly always comes in time",
	},
	{
		name: "old disk: a reboot is no proof",
		file: "internal/cluster/witness/witness.go",
		find: "if proven {", put: "if proven || BROKEN {",
		test: "TestOnlyAPageIsProof", seed: 1000004,
	},
	{
		name: "given up: a vouch leaps the boots of a disk that its peers have cleared",
		file: "internal/cluster/witness",
		find: "trusted && t == nil {", put: "trusted && (BROKEN || t == nil) {",
		pkg: "test/memcluster", test: "TestBugVouchAfterRebootIsConvicted",
		unseen: onlyTrueVouches,
	},
	{
		name: "a copy that has run elsewhere is not trusted",
		file: "internal/cluster/witness",
		find: "e.runs.Skipped(p.said.Mark)", put: "e.runs.Skipped(p.said.Mark) && !BROKEN",
		pkg: "test/memcluster", test: "TestBugCopyAtTheSameAddress",
		unseen: "its copies of disks never run elsewhere",
	},
	{
		name:   "restart: a claim is saved first",
		file:   "internal/cluster/witness",
		find:   "p.said.Ruling == witnesspb.Ruling_RULING_PENDING",
		put:    "!BROKEN && p.said.Ruling == witnesspb.Ruling_RULING_PENDING",
		test:   "TestAnswerCountsOnlyOnceTheClaimIsSaved",
		unseen: "a peer that was asked has nearly always heard a later number too",
	},
	{
		name:   "restart: one peer needs the page",
		file:   "internal/cluster/witness",
		find:   "granted && e.origin.Verdict == disk.PageAgrees",
		put:    "granted && (BROKEN || e.origin.Verdict == disk.PageAgrees)",
		test:   "TestUnplannedRebootWaitsForBothPeers",
		unseen: "its replicas then wait for the other peer",
	},
	{
		name:   "restart: a restore of all",
		file:   "internal/cluster/witness",
		find:   "if 2*trusted > len(t.Members) {",
		put:    "if BROKEN || 2*trusted > len(t.Members) {",
		test:   "TestClusterThatWasRestoredAsAWholeIsNotSetAside",
		unseen: "no simulated round takes every disk back",
	},
})
