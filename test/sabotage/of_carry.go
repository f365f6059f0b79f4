package main

var _ = guard([]safeguard{
	{
		name: "releases: a carried field is written back",
		file: "internal/values",
		find: "if notes && r.carrier != nil {", put: "if notes && r.carrier != nil && !BROKEN {",
		pkg: "test/badrelease", test: "TestRollbackServesActorsAndKeepsTheirMarkedField",
		unseen: "its programs mark no field",
	},
	{
		name: "releases: the old type of a Migrate carries nothing",
		file: "internal/values",
		find: "!(marked && d.carries) {", put: "!(marked && (d.carries || BROKEN)) {",
		pkg: "internal/values", test: "TestWhatIsCarried",
		unseen: "its programs mark no field",
	},
})
