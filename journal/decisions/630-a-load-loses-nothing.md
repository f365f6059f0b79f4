# 630. A load loses nothing

## The problem

Testers found nine ways in which a worker's value changed with 200: a serializer, a model's own `==`, an undeclared attribute, an index, a set,
a float in any JSON, nanoseconds, and two kinds of default. A save was checked and a load was not. Two of them had been mended in TypeScript alone.

## The options

| Option | Result |
| --- | --- |
| Refuse more kinds of model at the start | The list is never complete. And a model with a serializer could then not read what it has stored. |
| Write each loaded value again, and refuse any difference | It refuses ordinary programs: a validator that trims or rounds, `+00:00` for `Z`, a set in another order, a dropped field, Go's nanoseconds. Not built. |
| The same, except within a validator | One `model_validator` that only checks would turn it off for the whole model. Not built. |
| Write back the stored text of whatever a turn has left unchanged | The handler would still compute on the lossy value, and a value that it moves would lose all the same. Not built. |
| **Write it again, and where it differs ask the bare type** | What the type does by itself, without the program's validators, is a loss. The rest is meant. |

## The choice

- **A save** compares the value with its copy field by field. `==` decides only for leaves.
- **A stored value** is a state, an item, a timer or a sequel's note. If it is written again with the same bytes, which is usual, that is all. Otherwise the two texts are walked with the value.
- **Another's text** is a body, mail, a request or a reply. Its sender may spell a decimal as it likes, and repeat a member of a set. It is rejected only for a field with no place, or a number that a float would round.
- **Nanoseconds are kept,** in a subclass of the time. To refuse them would refuse every `time.Now()`.
- **What no load can notice is the gate's.** A list without repeats loses only its order as a set, and a changed default looks like any value. So the record has, beside each schema, how its values were first read.

TypeScript keeps nothing that zod returns, so its loads already lost nothing. Both libraries play the same cases, in `clients/testdata/actor_cases.json`.

## Evidence

The 300 generated pairs of releases in each language have no fault, and now tell -0 from 0. `test_values.py` has 17 ordinary models that must pass beside those that must not. Parcelwise in Python, unchanged, took 10,000 events of `keelhaul bench` on three nodes with no wrong answer.

Processor time of the codec alone, in microseconds. Each is the range of three alternating runs on a busy machine, so only the rough ratios count:

| State | Load before | Load now | Save before | Save now |
| --- | --- | --- | --- | --- |
| Four fields, 55 bytes | 1.7 to 2.2 | 2.0 to 2.7 | 6 to 8 | 11 to 15 |
| 100 models, 7 kB | 130 to 230 | 310 to 380 | 270 to 610 | 620 to 840 |

## Wrong guesses

- We first read every text with `extra="forbid"`, which costs nothing. But a validator that falls back on an error would then have replaced a sound value. It is a second reading now, whose result is dropped.
- The first walk took a `RootModel` of a time for a leaf, and refused its nanoseconds. The table of ordinary models showed that.
