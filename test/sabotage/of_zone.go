package main

var _ = guard([]safeguard{
	{
		name: "a repair neither fills nor overloads the nodes that are left",
		file: "internal/cluster/placement/repair.go",
		find: "if old.State == Active {", put: "if old.State == Active && !BROKEN {",
		pkg: "test/memcluster", test: "TestRepairOfAZoneWaitsForCapacityAndSaysSo",
		unseen: "its nodes have no limits",
	},
	{
		name: "the Go client gives up all its requests to a silent node together",
		file: "client/silence.go",
		find: "for cancel := range s.waiting {", put: "if BROKEN && cause == errSilent { return }\nfor cancel := range s.waiting {",
		test:   "TestSilentNodeCostsAllItsRequestsOneTimeout",
		unseen: "it costs only time",
	},
	{
		name: "and sends to the host that answers, whatever the routes say",
		file: "client/moved.go",
		find: "news := routed != sh.routed", put: "news := BROKEN || routed != sh.routed",
		test:   "TestShardFollowsItsAnswersToItsRealHost",
		unseen: "it costs only time",
	},
	{
		name: "no shard goes back to a node that is catching up",
		file: "internal/replication/handback.go",
		find: "return !transferee.nodeBehind &&", put: "return (BROKEN || !transferee.nodeBehind) &&",
		test:   "TestNodeGetsNoShardBackWhileItCatchesUpOnAnother",
		unseen: "it costs only time",
	},
	{
		name: "catch-up: it waits for the flushes",
		file: "internal/replication/fetch.go",
		find: "for s.Disk.DB.FlushesLag() &&", put: "for !BROKEN && s.Disk.DB.FlushesLag() &&",
		test:   "TestCatchUpMakesNoWriteWaitForTheStore",
		unseen: "it only costs time",
	},
	{
		name: "catch-up: it does not wait for the flushes for good",
		file: "internal/replication/fetch.go",
		find: "&& s.now() < until &&", put: "&& (BROKEN || s.now() < until) &&",
		test:   "TestCatchUpOutwaitsFlushesThatKeepLagging",
		unseen: "it takes a disk that lags beside a drain, which few seeds have",
	},
	{
		name: "catch-up: it waits for the checkpoint",
		file: "internal/storage/disk/behind.go",
		find: "|| nearBrake(s.log)", put: "|| !BROKEN && nearBrake(s.log)",
		pkg: "internal/replication", test: "TestCatchUpMakesNoWriteWaitForTheStore",
		unseen: "it only costs time",
	},
	{
		name: "pressure: a pressed leader passes over a silent node",
		file: "internal/replication/leading.go",
		find: "if g.store.pressure.pressed {", put: "if !BROKEN && g.store.pressure.pressed {",
		test:   "TestPressedWinnerOfAFailoverYieldsBeforeGossipHasNoticed",
		unseen: "it only costs time",
	},
	{
		name: "pressure: an overloaded node limits its copies",
		file: "internal/replication/pressure.go",
		find: "busy || overloaded", put: "busy || overloaded && !BROKEN",
		test:   "TestCopiesAreLimitedOnlyOnABusyHost",
		unseen: "it only costs time",
	},
	{
		name: "pressure: a pressed node keeps its rounds",
		file: "internal/replication/rounds.go",
		find: "if s.pressed &&", put: "if !BROKEN && s.pressed &&",
		test:   "TestAPressedNodeGathersItsCommitsInLongRounds",
		unseen: "it only costs time",
	},
	{
		name: "a returning node catches up on one shard after another",
		file: "internal/replication/fetchline.go",
		find: "l.passed%fairEvery == 0 {", put: "BROKEN || l.passed%fairEvery == 0 {",
		test:   "TestReturningNodeCatchesUpOnAFewShardsAtATime",
		unseen: "it costs only time",
	},
	{
		name: "a returning node is not blamed for what it missed",
		file: "internal/replication/handback.go",
		find: "late; !p.returning {", put: "late; BROKEN || !p.returning {",
		test:   "TestCatchingUpDoesNotCountAsLateness",
		unseen: "it costs only time",
	},
	{
		name: "a needed replica applies its backlog last",
		file: "internal/replication/apply.go",
		find: "if !g.appliesAfterFetches() {", put: "if BROKEN || !g.appliesAfterFetches() {",
		test:   "TestNeededReplicaAppliesOnlyOnceItHasTheLog",
		unseen: "its entries take no time to apply",
	},
})

var _ = guard([]safeguard{
	{
		name: "takeover: a client ignores news with an older token",
		file: "client/takeover.go",
		find: "hosted.Token < sh.token", put: "!BROKEN && hosted.Token < sh.token",
		test: "TestNewsWithAnOlderTokenIsIgnored", unseen: "it costs only time",
	},
	{
		name: "takeover: a client ends its requests to the old host",
		file: "client/takeover.go",
		find: "n.silence.recall()", put: "if !BROKEN { n.silence.recall() }",
		test: "TestNewHostEndsTheWaitForASilentOne", unseen: "it costs only time",
	},
	{
		name: "takeover: a moved send is in doubt",
		file: "client/batch.go",
		find: "return !errors.As(err, new(dialError))", put: "return !(BROKEN && errors.Is(err, errMoved)) && !errors.As(err, new(dialError))",
		test: "TestMovedSendIsInDoubt", unseen: "it takes a failover and then a rejection",
	},
	{
		name: "takeover: a router ends its calls to the old host",
		file: "internal/gateway/router/silence.go",
		find: "if host != 0 &&", put: "if !BROKEN && host != 0 &&",
		pkg: "internal/gateway/router", test: "TestNoDoorWaitsLongForASilentHost", unseen: "it costs only time",
	},
	{
		name: "takeover: a router watches a late host that it shares no shard with",
		file: "internal/gateway/router/late.go",
		find: "if !d.answered {", put: "if !BROKEN && !d.answered {",
		pkg: "internal/gateway/router", test: "TestNoDoorWaitsLongForASilentHost", unseen: "it costs only time",
	},
})
