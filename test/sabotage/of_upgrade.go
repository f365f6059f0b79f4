package main

const oneRelease = "its nodes all run one release"

var _ = guard([]safeguard{
	{
		name: "upgrade: a folder waits for a majority",
		file: "internal/node",
		find: "> len(r.roster)/2:", put: "> len(r.roster)/2, BROKEN && len(waiting) > 0:",
		pkg: "test/memcluster", test: "TestFolderIsConvertedOnlyOnceMostNodesRunTheRelease",
		unseen: oneRelease,
	},
	{
		name: "upgrade: answers of different deploys do not add up",
		file: "internal/node",
		find: "if time.Since(s.at) >", put: "if !BROKEN && time.Since(s.at) >",
		pkg: "test/memcluster", test: "TestFolderIsConvertedOnlyOnceMostNodesRunTheRelease",
		unseen: oneRelease,
	},
	{
		name: "upgrade: a peer of another cluster counts for nothing",
		file: "internal/transport",
		find: "h.cluster != t.cfg.Cluster() ||", put: "h.cluster != t.cfg.Cluster() && !(BROKEN && h.cluster != 0) ||",
		pkg: "test/memcluster", test: "TestPeerOfAnotherClusterConvertsNobody",
		unseen: oneRelease,
	},
	{
		name: "upgrade: a recovery waits for the peers that follow",
		file: "internal/node",
		find: "for slices.ContainsFunc(followers, missing)", put: "for !BROKEN && slices.ContainsFunc(followers, missing)",
		pkg: "test/memcluster", test: "TestRecoveryNeedsNoMajorityOfTheNewRelease",
		unseen: oneRelease,
	},
})
