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
})
