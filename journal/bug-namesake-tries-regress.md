# The tries of 66da3db misread, stopped or hung types that were sound

`namesake_tries_regress`. Found by attacking the fixes for [reordered lists](bug-reordered-list-loses-marks.md) and [hanging saves](bug-save-probe-hangs.md). It was in no release.
Each of these eight tests, in `internal/schema/bug_namesake_tries_regress_test.go`, passes at 4c12670, fails at 66da3db and passes now. No format has changed.

**Wrong values,** each a lenient enum that an earlier release read as its default.

1. A reader changed a 1 to 2, and tried 0 only if no other member had changed. A rate that is written beside the enum changes too, so its other name was never found. This touched values without marks, as 8ebcda1 wrote them.
   Now 0 is spared only if another member went from 1 to 2. `TestEnumAtOneThatShowsTwiceDoesNotPassForDerived`
2. A carry made 100 of 99, the unmarshaler objected, and the whole list lost its marks. The writer now tries again without the carry. `TestNamesakesAtTheEndOfTheirRangeAreKept`
3. A method `Equal` panicked in the try of one namesake, and took the marks of other members with it. That now counts as another value. `TestPanicInATryOfOneNamesakeLosesNoMark`

**Actors that stopped,** since a member from the clock was marked as kept.

4. An opening balance is kept beside its list, and written in one line. No element changes with it, so the proof failed for all the lines.
   It is now repeated without the first, without the last, and without those that change the value by themselves. `TestBalanceThatIsKeptBesideItsListStopsNoActor`
5. An unmarshaler refused a repeated name, and tried an earlier form. That error passed for an objection to the kind. The error must now name a bool or a string. `TestObjectionToARepeatedNameKeepsNoMember`
6. A number that was decoded and ignored was marked, so a release that stopped decoding it no longer freed the actor. `TestReleaseThatIgnoresADerivedNumberFreesItsActor`

**Saves that hung.**

7. The member that is given three times sent an unmarshaler to its earlier form, where the interval was zero. `TestSaveSendsNoUnmarshalerToItsEarlierForm`
   For this and for 6, a member is now given three times only where the other tries might make a step of zero (`mayBeStep`).
8. A carry made 0.10 of 0.9, which put a list out of order. It now passes the point. `TestSaveKeepsFractionsInOrder`

Dates, and numbers in quotes, are now kept from meeting their namesakes, as numbers were. The tries of 4 need that. `TestSaveKeepsDatesInOrder`

**What held.** 5,000 generated lists of lenient enums differed in order, names, numbers, default, strictness and members from the clock. Each was saved by one build and read by another four times:
by the same release, a day later, and by two releases that lack names. The table counts the reads, of 20,000, whose outcome differs from what it is with 4c12670 in the place of the new build. The generator is not kept.

| Writer | Reader | Newly wrong at 66da3db | Newly wrong now | Wrong before, and now refused |
| --- | --- | --- | --- | --- |
| new | new | 50 | 0 | 44 |
| 4c12670 | new | 6 | 0 | 13 |
| 8ebcda1, or 4401034 | new | 101 | 0 | 22 |
| new | 4c12670 | 50 | 0 | 44 |

No read that was right is now refused. 8ebcda1 and 4401034 read what this build writes with the same outcomes as what they write themselves.
Reads that were wrong with both builds were not counted: they belong to the open `lenient_enum_passes_for_derived`.

**Cost.** Up to four more decodes for a list whose first proof fails, besides the tries one at a time, which keep their bound. One more for a list whose carry is refused. Not measured.
A typed unmarshaler whose interval is a name, kept as text beside a number, is again given JSON without it, as at 4c12670.

**What is left** that 4c12670 did not have.

- 6 and 7 remain for a name that the value does not hold as text or that has no digits beside it, and for a number that is next to another. They belong to [`save_probe_hangs`](bug-save-probe-hangs.md).
- 4 remains if a derived balance is 1 less than the stored one, or if the stored one is in the middle of a list and the 1 MiB of tries ends before it. The actor stops with an error.
  To leave those unmarked without proof is what let a reordered list be misread.

**A fault of the round-trip test.** Of 154,000 generated seeds, 16 failed `TestGeneratedValuesComeBack`, none among the 4,000 that CI runs. The same 16 fail at 8ebcda1 and at 4c12670.
Each has a struct tagged `omitzero` that holds only zeros and an empty map tagged `omitempty`. The map comes back as nil, which is equal, so the struct is zero and is left out the second time. Nothing is lost.
The test now expects just the JSON of the value with those maps nil, and is unchanged for every other value. All 154,000 seeds pass. `TestStructWithOnlyAnEmptyMapComesBack`
