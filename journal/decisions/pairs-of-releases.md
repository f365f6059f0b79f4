# Generated pairs of releases

**The problem.** Handwritten cases show only the changes to a type that somebody has thought of, and the code had been tuned on them.

**The choice.** `test/pairs` draws a type, makes one or two of 16 ordinary edits, and in some pairs declares a `Migrate` or a `Convert`, one way or both.
Structs are plain, or have JSON methods (which pass through, add a member, read the clock, or copy unexported fields to a second struct), or are a state in gob.
Their fields are of 22 types, many from the standard library, behind pointers and in slices and maps. Methods cannot be made by reflection, so it writes Go and compiles it.

Each pair keeps its values in one place: a state, an item, mail, a timer, a sequel, a reply, or a call's request or result. Each release writes ten values, with zeros, nils and empties.
A value is read by its writer, then by the other release, which saves it, and then by its writer again. Each of those readings is a *passage*. An item is also deleted, and its actor ended, unread.

Most pairs have a third release, which adds, drops or renames a field and keeps every conversion. All three go through the gate, and read each other's values.
A sealed type has none, since [the gate cannot see what its methods read](../bugs/values/bug-changed-methods-misread-their-form.md). For a state, a Go client of each release outlives all three, by `Read` and by `Feed`.

The oracle, in `test/pairs/play`, knows from a tag which field became which, and never asks the runtime.
A **silent loss** is a value that is accepted and differs. A **false refusal** is one that [the documents](../../docs/stored-values.md#changing-a-type) promise to read. Any other refusal is allowed.

| Code | Seeds | Passages | Silent losses (pairs) | False refusals (pairs) | Allowed refusals |
| --- | --- | --- | --- | --- | --- |
| 379c13b | 0 to 2,999 | 161,000 | 6,507 (751) | 48 (10) | 23,780 |
| The same, without spaces in raw JSON and without `Delete` and `End` | 0 to 2,999 | 159,000 | 1,551 (244) | 48 (10) | 24,273 |
| With stamps, at c5a9c6d | 0 to 4,499 | 234,000 | 315 (65) | 65 (16) | 43,221 |
| With the fixes that this led to, at 6a94733 | 0 to 2,999 | 156,000 | 13 (3) | 6 (2) | 29,047 |
| With the omitted struct mended | 20,000 to 25,999 | 311,000 | 68 (12) | 45 (23) | 59,038 |
| With second structs and zero structs mended | 26,000 to 37,999 | 622,000 | 7 (2) | 9 (1) | 117,753 |
| With those three pairs mended | 40,000 to 54,999 | 776,000 | 2 (1) | 9 (1) | 149,371 |
| With those two mended | 60,000 to 80,999 | 1,088,000 | 24 (3) | 82 (8) | 207,857 |
| With those eleven mended | 90,000 to 107,999 | 933,000 | 4 (1) | 9 (2) | 177,772 |
| With two of those mended | 110,000 to 121,999 | 622,000 | 3 (1) | 2 (2) | 118,642 |
| With those mended | 130,000 to 134,499 | 234,000 | 1 (1) | 0 | 44,011 |
| With that mended, and a tester's finds | 16,200 from 140,000 to 165,999 | 840,000 | 1 (1) | 4 (2) | 160,744 |
| With [the omitted text](../bugs/values/bug-omitted-text-becomes-year-one.md) mended | 170,000 to 178,999 | 464,000 | 4 (1) | 0 | 91,272 |
| With that pair mended | 180,000 to 194,999 | 778,000 | 5 (1) | 1 (1) | 148,364 |
| Version 7 as released | 200,000 to 217,999 | 933,000 | 9 (1) | 12 (3) | 176,788 |
| With those four mended, and the three that were open | 15,000 from 220,000 to 238,999 | 778,000 | 2 (1) | 0 | 148,144 |
| With that mended, which one of those fixes had caused | 240,000 to 248,999 | 466,000 | 0 | 1 (1) | 88,347 |
| With the testers' finds mended | 27,000 from 250,000 to 278,999 | 1,385,000 | 0 | 10 (2) | 263,034 |
| With the stamps of version 8 | 9,000 from 280,000 to 294,499 | 467,000 | 0 | 2 (1) | 88,242 |
| With the stamps of version 9 | 300,000 to 305,999 | 312,000 | 0 | 0 | 57,926 |
| With the stamps of version 10 | 9,600 from 310,000 to 343,599 | 498,000 | 0 | 0 | 94,560 |
| The same code, with `-version 8` | 320,000 to 321,499 | 78,000 | 0 | 0 | 14,781 |
| With `-version 7` | 330,000 to 331,499 | 78,000 | 0 | 0 | 14,864 |
| With the fix for tuples, and one for [locks](../bugs/values/bug-lock-hides-a-nil.md) that was undone | 3,300 from 400,000 to 421,199 | 171,000 | 0 | 0 | 33,065 |

The first two rows are from just before the generator stopped turning an `any` into a list, which the oracle took for a loss in a few pairs.

**What it found.** With stamps, every fault was in a type with JSON methods or in gob, and none in a plain struct:
[a marshaler's second struct](../bugs/values/bug-wire-struct-hides-a-retype.md), [a struct that reads as zero](../bugs/values/bug-zero-struct-is-refused.md), [an omitted struct](../bugs/values/bug-omitted-struct-erases-explicit-zero.md),
[an empty one](../bugs/values/bug-null-is-read-as-empty-struct.md) and [a rename in gob](../bugs/values/bug-gob-rename-reads-nil-as-zero.md). No fault is excused now: any fails the test.
Each row from the fifth has new seeds, and each still found something, in the end in about one pair of 10,000. So expect more from a long run.
All that they found is mended, or was the oracle's mistake (72349, 119141 and 264267).
The oracle was also wrong about 163087, 185998 and 293123: in each, `omitzero` would lose a pointer to the zero time, so the refusal is right.

**Binary states.** From 1,000,000 on, a seed stands for a state whose structs each have a form of their own, by gob or by hand, with exported or unexported fields, in either of two packages.
A release may also move a type between those. It retypes nothing among `string`, `[]byte` and their kin, which are the same bytes in such a form.
Of the first 600, 55 had a silent loss, most through [fields without a digest](../bugs/values/bug-changed-form-of-another-package-is-misread.md). A few [still have](../bugs/values/bug-inserted-field-reads-other-bytes.md), so CI plays only some that once failed.

| Code | Seeds | Passages | Silent losses (pairs) | False refusals (pairs) |
| --- | --- | --- | --- | --- |
| Version 8 as released | 1,010,000 to 1,012,999 | 147,000 | 26 (12) | 0 |
| With new fields placed, and [nil elements](../bugs/values/bug-nil-element-is-read-as-zero.md) | 1,012,000 to 1,016,499 | 222,000 | 1 (1) | 4 (1) |
| With [that refusal](../bugs/values/bug-moved-state-finds-a-field-empty.md) mended | 1,020,000 to 1,025,999 | 296,000 | 0 | 0 |
| The same | 1,030,000 to 1,038,999 | 443,000 | 18 (7) | 0 |
| With three of those mended | 1,040,000 to 1,048,999 | 444,000 | 23 (10) | 0 |
| The same | 1,050,000 to 1,054,499 | 222,000 | 12 (6) | 0 |
| With [tagged defaults](../bugs/values/bug-gained-default-is-refused-despite-its-tag.md) served | 1,010,000 to 1,012,999 | 147,000 | 3 (2) | 0 |
| Version 9 as released | 1,400,000 to 1,411,999 | 591,000 | 39 (13) | 0 |
| With [the second fix](../bugs/values/bug-inserted-field-reads-other-bytes.md#the-second-fix) | the same | 591,000 | 0 | 0 |
| With the stamps of version 10 | 1,500,000 to 1,511,999 | 591,000 | 2 (1) | 0 |
| With the last fixes for gobs and interfaces | 1,700,000 to 1,704,499 | 221,000 | 0 | 0 |
| With `-version 8` | 1,600,000 to 1,602,999 | 148,000 | 1 (1) | 0 |
| With `-version 7` | 1,610,000 to 1,610,899 | 45,000 | 348 (81) | 0 |
| With a fix for [an address that has no text](../bugs/values/bug-address-without-a-text-stops-its-actor.md), since undone | 1,800,000 to 1,801,799 | 89,000 | 0 | 0 |

Version 8 loses a value in each of those ten too. All that are left with the newest stamps have an expected failure. The loss with the stamps of version 8 is [a nil element](../bugs/values/bug-nil-element-is-read-as-zero.md).
Those with the stamps of version 7, which have no second digests, were not studied. The runs came before [one rule was narrowed](../bugs/values/bug-empty-list-makes-an-added-version-wait.md). The generator gives no new field a default, so it cannot show that one is wrongly refused.

**Cost.** CI plays 300 pairs, and some 50 that once failed, in about 50 s of CPU, most of it compiling: 19 s on four cores.

**What it does not cover.** It runs handlers through the registry as a host does, and not on real nodes. Every value has a stamp.
There are no [locks](../bugs/values/bug-lock-hides-a-nil.md#the-generator), tuples, unions, arrays, map keys other than strings, clients' bodies, large values, or chains of three releases.
