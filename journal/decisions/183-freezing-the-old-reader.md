# 183. Freezing the old reader

**The problem.** Every folder and backup of an earlier release must open in every later one. One package both read and wrote those values, and also checked clients' bodies and answers, which must go on changing.

| Option | Lines linked | Why, or why not |
| --- | --- | --- |
| Leave it as one package | 11,700 | Each fix for a client's body could change what an old value means. |
| A new, small reader of old values | 300 | Its strict form refused 10% of sound values, and its lenient forms misread some. |
| **Copy it, and cut each copy down to its job** | 9,800 frozen, 3,900 live | Chosen. About 2,500 lines exist twice, on purpose: one copy may never change. |

We found each half by following the uses of names from its entry points. We had guessed that the writer was half of the package. It was 1,060 lines, since the reader makes the writer's digests again to compare them.

- `internal/migrate/frozen` has the reader, and the choice among a type's forms that `actor` used to make. Its only new rule refuses empty bytes that a `json.RawMessage` would read as two quotes.
- `internal/values/clientjson` has lost stamps, marks and digests. A Go client's message is now only read back and compared, with no probe.
- The old writer is in `frozen/writer_test.go`. The reader's tests use it as before, and generated pairs compile it in by an overlay. `testdata/released.txt` has 20 values that the released source wrote at five cluster versions.
  They must be read, and the kept writer must give the very bytes of all but the gobs.

**The sweep keeps a value in the form that read it.** It runs no `Migrate`, and a `Convert` only to see that two forms agree. To store the converted value would have let users delete conversions sooner, but a mistake in one could then never be mended.

**One case can change a call's key.** If a type with an unmarshaler had an `omitzero` struct that held only an empty list, the old writer stored the JSON of what it had read back, without that struct. The new one keeps the first JSON. That matters only if a restore repeats such a call across the upgrade. `test/callkeys` holds the other 124 cases to the released binary.
