package main

var _ = guard([]safeguard{
	{
		name: "a release of mail is for one history",
		file: "internal/host/scan.go",
		find: "history != ident.History(q.History) ||", put: "!BROKEN && history != ident.History(q.History) ||",
		pkg: "internal/host", test: "TestReleaseOfMailDoesNotOutlastItsRecovery",
		unseen: noForcedRecovery,
	},
})
