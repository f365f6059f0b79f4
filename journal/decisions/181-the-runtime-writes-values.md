# 181. The runtime writes stored values

**The problem.** Up to cluster version 10 a value was stored as whatever its marshalers wrote, with a stamp that described its Go fields.
To see whether another release would misread it, we probed those marshalers. Stamps cut the silent losses in generated deploys from 133 in 6,200 values to 1,
but the work had stopped converging: the package had 11,600 lines and 22 open bugs, and [the last two attacks on its fixes](180-the-second-attacks-at-version-10.md) found eleven bugs, all caused by the fixes.
No probe can know what a marshaler means.

**The decision.** `internal/values` writes the fields itself, with the writer's schema. One function, `resolver.rule`, compiles a reader for a pair of schemas,
and the same pass lists the misfits by which a deploy is judged. A type that cannot be seen through is declared, or the program does not start. [Entry 182](182-the-22-bugs-of-stored-values.md) goes through the bugs.

## Options

| Option | Why not |
| --- | --- |
| Always store by fields, with no declaration | It would store an encrypted state in the clear, and skip unmarshalers that attach tables, both in silence. |
| Trust any marshaler that writes the same bytes again | Gob, ciphers and clock members fail that test, and two swapped fields pass it. We keep it only for *words*: scalars, and types with a text. |
| Store a schema's id, and keep schemas in the directory | A forced recovery could lose the registry, and every value with it. The journal keeps one row for each slice and schema instead. |
| A smaller reader for old values, of 300 lines | In a prototype it read 68 of 280 cases that the old code refuses, and refused 10% of sound values. So the old reader is frozen: [entry 183](183-freezing-the-old-reader.md). |

## Measured

`go test ./internal/migrate/frozen -run '^$' -bench OldAgainstNew -cpu 1 -count 5`: medians in µs, on one core of a busy AMD EPYC. The bytes include the stamp or the schema.

| Value | encoding/json: save, read | Old: save, read | New: save, read | Old ÷ new, both | Bytes, old and new |
| --- | --- | --- | --- | --- | --- |
| A shipment | 0.43, 2.48 | 1.94, 1.49 | 0.36, 0.30 | 5.2 | 248, 167 |
| 2 kB of records | 6.3, 42 | 11.7, 18.9 | 4.0, 2.8 | 4.5 | 2,172, 868 |
| 64 kB of records | 178, 1,186 | 282, 481 | 108, 60 | 4.5 | 61,557, 22,569 |
| 2 kB with 20 enums, times and a map | 23, 42 | 132, 56 | 28, 12 | 4.7 | 1,958, 849 |
| A small message, with its JSON | 0.15, 0.83 | 0.74, 0.93 | 0.41, 0.15 | 3.0 | 67, 86 |

A save allocates once, and a read three or four times, since all strings share one copy of the bytes. That is 34 ns a field to save, and far from the memory's speed:
the writer is an interpreter, with a switch and a check of UTF-8 for each field. A word costs about 1 µs to save, since it is written, read back, compared and written again. Neither has been tuned.

Generated pairs of releases (`test/pairs`), with 20 values each that go to the same release, to the other and back. None showed a silent loss or a false refusal.

| Pairs | Deploys refused | Read | Rightly refused | Written at version 10, swept, and read |
| --- | --- | --- | --- | --- |
| 18,000, in every place | 7,542 | 759,274 | 334,321 | 753,615 |
| 4,500 binary states, half by fields and half by methods | 1,870 | 141,553 | 117,070 | 137,300 |
| 4,500 written at version 10, and read with no sweep | | 189,102 | 44,248 | |

The generator makes no recursive types, unions or embedded pointers. Those have only the table's tests and `FuzzDecode`, which ran 890,000 inputs without a fault.

## What went wrong on the way

- **Mail doubled, and nodes passed their memory.** A message keeps its JSON, for the history and for calls' keys. With its fields beside that, `TestLargeMail` took nodes of 256 MiB to 390-435 MiB.
  To count both halves against a turn's limit would have stopped programs that work. Now the fields refer to the JSON's long strings (`beside.go`), and the test peaks at 223-228 MiB.
  A message of many short strings, or of raw JSON, still takes up to twice its JSON. So a change may now have 27 MiB, and an entry 32.
- **Hashes of the earlier forms were not enough.** The prototype listed the forms that a writer converted from by their hashes. An earlier form changes when a type within it gains a field,
  and a value would then have been converted twice. The schema now has those forms whole, and each is matched to the reader's nearest.
- **Two enums have one schema.** A `Convert` from one word to another was never chosen. An old test showed it. The writer's list of earlier forms now decides, and where that is empty both are tried.
- **A pointer to a zero.** Under `omitzero`, an old host must not take `&T{}` for nil. We judged that by the writer's value, and missed a `T` that had lost a pointer within it too. The replayed pair 119141 showed it. The reader's value now decides.
- **A schema that could not be parsed.** Equal parts of a schema are written once. With `type Mail Deed` and a recursive `Deed`, the whole was taken for a repeat of a part within it.
  Its own release never parses a schema, so only the gate on deploys found that. A program now parses each of its own at start-up.
- **Floats as 8 bytes** would have made a state of weights larger than its JSON, and so over a limit that it had kept. They are stored as scaled integers where that is exact. What is still larger counts as its JSON.
- **`Loaded` on any type** would have called a container's method of that name. Only a type that is declared `ByFields` has it called.
- **A zero that panics.** `names[n-1]` under `omitempty` had never been given a 0. It is stored as a bare zero.

## What it costs

- A rollback from `*int` to `int` waits for every nil that the new release has saved, even one that was only an omitted 0. The stamps had a list for that case. We dropped it, to keep the table short.
- Under `ByMethods`, changed methods with an unchanged name and unchanged fields go unseen. The old digests caught some of those.
- Under `ByFields` a save calls no marshaler, so one that fails for some value is found by a reader, and not by the turn.
