package main

var _ = guard([]safeguard{
	{
		name: "releases: a held service gets no call",
		file: "internal/host",
		find: "if len(datesMs) == 0 {", put: "if len(datesMs) == 0 || BROKEN {",
		pkg: "test/calls", test: "TestHeldServiceGetsNoCallUntilItIsReleased",
		unseen: "only a test of its own holds a service",
	},
	{
		name: "releases: a deadline is looked at again after a service's hold",
		file: "internal/host",
		find: "sh.calls.held.pass(sh, call.Service, due)", put: "if !BROKEN { sh.calls.held.pass(sh, call.Service, due) }",
		pkg: "test/calls", test: "TestDeadlineThatAHoldHasPutOffEndsAWaitingCall",
		unseen: "only a test of its own holds a service",
	},
	{
		name: "releases: a late release ends no later hold of a service",
		file: "internal/cluster/directory",
		find: "case releases && change.SinceMs != sinceMs:", put: "case releases && change.SinceMs != sinceMs && !BROKEN:",
		pkg: "test/calls", test: "TestOrdersForServiceHoldsAreChecked",
		unseen: "only a test of its own holds a service",
	},
	{
		name: "releases: all nodes share a service's rate",
		file: "internal/host/callrate",
		find: "if keeper == p.Self {", put: "if keeper == p.Self || BROKEN {",
		pkg: "test/calls", test: "TestServiceGetsItsRateAndNoMore",
		unseen: "its seeds have no rate",
	},
	{
		name: "releases: a hold's answer outlasts the leases",
		file: "internal/cluster/directory",
		find: "time.Since(q.at) >= membership.LeaseOutlasted", put: "BROKEN || time.Since(q.at) >= membership.LeaseOutlasted",
		pkg: "test/calls", test: "TestNodesThatAreCutOffBeginNoAttemptAfterTheHold",
		unseen: "only a test of its own holds a service",
	},
	{
		name: "releases: a hold's table is required of a node that calls",
		file: "internal/host",
		find: "&& !sh.KnowsHolds() {", put: "&& !sh.KnowsHolds() && !BROKEN {",
		pkg: "test/calls", test: "TestNodesThatAreCutOffBeginNoAttemptAfterTheHold",
		unseen: "only a test of its own holds a service",
	},
	{
		name: "releases: a hold's table is required through other nodes",
		file: "internal/cluster/membership",
		find: "max(b.Required, s.Required)", put: "map[bool]uint64{false: max(b.Required, s.Required), true: s.Required}[BROKEN]",
		pkg: "internal/cluster/membership", test: "TestLeaseCarriesWhatItsContactsRequire",
		unseen: "only a test of its own holds a service",
	},
})
