package main

var _ = guard([]safeguard{
	{
		name: "gate: a refused release hosts nothing",
		file: "internal/node/condition.go",
		find: "return l.sound() && l.gate.Open()", put: "return l.sound() && (BROKEN || l.gate.Open())",
		pkg: "test/memcluster", test: "TestNewReleaseHostsNothingUntilItIsRecorded",
		unseen: oneRelease,
	},
	{
		name: "gate: a new schema is judged",
		file: "internal/values/gate/verdict.go",
		find: "if m.Refused && !known(*own) {", put: "if !BROKEN && m.Refused && !known(*own) {",
		pkg: "test/memcluster", test: "TestBadReleaseExitsAndHostsNothing",
		unseen: oneRelease,
	},
	{
		name: "gate: of two releases at once, the second is judged against the first",
		file: "internal/cluster/directory/schemas.go",
		find: "!bytes.Equal(is[:], swap.GetWas())", put: "!BROKEN && !bytes.Equal(is[:], swap.GetWas())",
		pkg: "test/memcluster", test: "TestConflictingReleasesAtOnceDoNotBothPass",
		unseen: oneRelease,
	},
	{
		name: "gate: a restore keeps the record",
		file: "internal/cluster/directory/found.go",
		find: "charter.Schemas = r.Schemas", put: "if !BROKEN { charter.Schemas = r.Schemas }",
		pkg: "test/memcluster", test: "TestRestoreKeepsTheRecordOfSchemas",
		unseen: oneRelease,
	},
	{
		name: "gate: no change of type before the sweep has ended",
		file: "internal/values/gate/verdict.go",
		find: "if !r.Swept && own != nil", put: "if !BROKEN && !r.Swept && own != nil",
		test:   "TestVerdicts",
		unseen: oneRelease,
	},
	{
		name: "redelivery: another value under the same id is no repeat",
		file: "internal/host/redelivery.go",
		find: "return sameIf(sameDigest), nil", put: "return sameIf(BROKEN || sameDigest), nil",
		pkg: "test/memcluster", test: "TestRedeliveries",
		unseen: "its clients reuse no id",
	},
	{
		name: "redelivery: digests of two schemas prove no difference",
		file: "internal/host/redelivery.go",
		find: "r.a.shard.SameDigests(r.a.typ.Name, j.message, schema)", put: "(BROKEN || r.a.shard.SameDigests(r.a.typ.Name, j.message, schema))",
		pkg: "test/memcluster", test: "TestRedeliveries",
		unseen: oneRelease,
	},
	{
		name: "typed read: a moved field is no zero",
		file: "client/decode.go",
		find: "err != nil || !own.Ambiguous(data)", put: "err != nil || BROKEN || !own.Ambiguous(data)",
		pkg: "test/memcluster", test: "TestTypedReadFailsForAMovedFieldAndOutlivesAnAddedOne",
		unseen: oneRelease,
	},
})
