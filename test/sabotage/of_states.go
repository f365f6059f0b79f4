package main

var _ = guard([]safeguard{
	{
		name: "values: an old value of changed marshalers waits",
		file: "internal/migrate/frozen",
		find: "if changed && !values.ReadsOld", put: "if changed && !BROKEN && !values.ReadsOld",
		test: "TestOldValueOfChangedMarshalersWaitsForTheProgramsWord", unseen: soundValues,
	},
	{
		name: "values: silence is not taken for unchanged marshalers",
		file: "internal/values/unchanged.go",
		find: "if len(missing) == 0 ||", put: "if BROKEN || len(missing) == 0 ||",
		pkg: "internal/migrate/frozen", test: "TestSilenceIsNotTakenForUnchangedMarshalers", unseen: soundValues,
	},
	{
		name: "values: only an unchanged list is reused",
		file: "internal/values",
		find: "string(now) == string(r.memory", put: "BROKEN || string(now) == string(r.memory",
		test: "TestReusedListsAreStoredAsIfEncodedAfresh", unseen: soundValues,
	},
	{
		name: "values: only a list of flat elements is reused",
		file: "internal/values",
		find: "r.typ != nil && r.elem.isFlat()", put: "r.typ != nil && (BROKEN || r.elem.isFlat())",
		test: "TestReusedListsAreStoredAsIfEncodedAfresh", unseen: soundValues,
	},
	{
		name: "values: the direct reader takes no member twice",
		file: "internal/values/clientjson",
		find: "seen&(1<<next) != 0 ||", put: "!BROKEN && seen&(1<<next) != 0 ||",
		test: "TestDirectJSONIsJustWhatTheLibraryMakes", unseen: soundValues,
	},
})
