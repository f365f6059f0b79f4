package main

var _ = guard([]safeguard{
	{
		name: "values: an old value of changed marshalers waits",
		file: "internal/values/frozen",
		find: "if changed && !values.ReadsOld", put: "if changed && !BROKEN && !values.ReadsOld",
		test: "TestOldValueOfChangedMarshalersWaitsForTheProgramsWord", unseen: soundValues,
	},
})
