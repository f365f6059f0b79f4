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
   It is now repeated without the stored one, which is found [by halves](#a-second-attack). `TestBalanceThatIsKeptBesideItsListStopsNoActor`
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
- 4 remained if a derived balance was 1 less than the stored one, or if that was deep in a long list. See below.

**A fault of the round-trip test.** Of 154,000 generated seeds, 16 failed `TestGeneratedValuesComeBack`, none among the 4,000 that CI runs. The same 16 fail at 8ebcda1 and at 4c12670.
Each has a struct tagged `omitzero` that holds only zeros and an empty map tagged `omitempty`. The map comes back as nil, which is equal, so the struct is zero and is left out the second time. Nothing is lost.
The test now expects just the JSON of the value with those maps nil, and is unchanged for every other value. All 154,000 seeds pass. `TestStructWithOnlyAnEmptyMapComesBack`

**That change (0e3e3b8) was checked** by someone who did not write it. The old expectation was wrong, and the new one is as strict.
Of the 136,074 values that can be saved in those seeds, 16 fail the old one. In all 16 the value comes back equal, and `encoding/json` by itself leaves out the same members on its second pass.
The expected JSON is another for 113 values, 2 of them among CI's. It is made by `encoding/json` from the original value, not by the code under test, and must still have exactly the same leaves.
The seeds, the values, the three decoders and the check with `Equal` are unchanged.

## A second attack

This was on f9f6057, against 4c12670. 16,000 generated lists held running balances or lenient codes in their elements, beside them or under another name, in three orders and five spellings.
Each build saved them. Where the bytes or a hang differed, each read its own: on the same day, a day later, and, for codes, in two releases that lack some. The generator is not kept.

| Against 4c12670 | At f9f6057 | Now |
| --- | --- | --- |
| Reads that are newly wrong | 0 | 0 |
| Reads of a sound state that are newly refused | 473 | 0 |
| Saves that newly hang | 249 | 20 |
| Wrong reads that are now refused | 4,747 | 4,747 |

One read that hangs with 4c12670 was refused at f9f6057, and hangs again. `stepTo` was given some 8,900 generated binary states of 4c12670. It refused 964 more misread ones, and no sound one, and began no new loop.

**A new hang, fixed.** The first proof in `followers` changed some namesakes without asking whether one then met another. A list that counts down by 1 got a step of zero.
Every try of a part of the group now asks that, and takes 1.0 for 1. `TestSaveChangesNoNamesakeToAnother`

**The balances, fixed.** One search replaces the guesses of the first, the last and each by itself (`turningPoints`). It changes more and more of the group, largest first so that none meets the next, and finds by halves where the value changes.
The rest go unmarked if the value is read as it is with them changed. Where that cannot be tried, as for a balance that is 1 less, they go unmarked if as many numbers of the value have changed as members were found.
`TestBalanceThatIsNextToAStoredOneStopsNoActor` and `TestBalanceDeepInALongListStopsNoActor` pass at 4c12670 and fail at f9f6057.

**Its cost.** Such a list of n lines is decoded about log2(n) times more, within 16 MiB for a save. With its balance in the first line, one of 87 KB took 255 ms to save, against 111 at f9f6057 and 63 at 4c12670.
One of 880 KB took 1.8 s, against 0.7 and 0.46. A reversed list of an enum takes as long as at f9f6057. These are the best of three, on a busy machine.

**What stays, and why.** Each has a test that passes at 4c12670 and is expected to fail now.

1. A derived balance is 1 less than one that is not held as a number, or a long list has many stored ones. The actor stops with an error. `TestBugBalanceNextToOneHeldAsTextStopsActor`, `TestBugManyBalancesInALongListStopActor`
   **The old bug was worse.** To leave them unmarked without proof was tried for the first: an earlier release then read the codes 71 and 70 as 71 and 0, with no error, as 4c12670 does. `TestCodeThatIsHiddenByTheTryOfAnotherIsKept`
2. A text such as `"W14"` is changed by itself to its namesake `"W15"`. Those are the 20 hangs. `TestBugSaveProbeHangsOnNumberedNames`
   **The old bug was worse.** Codes such as `"T1"` look the same, and a reordered list of those is misread without that try. A hang loses nothing.
3. A carry makes 1.0 of 0.9, which passes 0.96. `TestBugSaveProbeHangsOnUnevenFractions`
   **The old bug was the same hang, for more values:** without the carry any 8 and 9 change places, in whole numbers and dates too.
4. The member that is given three times sends an unmarshaler to its earlier form, which steps by zero. `TestBugSaveProbeHangsInAnEarlierForm`
   **The old bug was the same hang, for more types.** Both need a loop that does not check its step. The old one needs only that the step is a name, or the difference of two numbers that happen to be neighbours.
   The new one needs an earlier form as well, which is tried after any error, accepts today's JSON and finds no step in it. That is a judgement, and was not counted in real programs.
   No fix was found: the try shows something only by causing an error, and an error is what such an unmarshaler acts on.
5. That try also marks a name that is decoded and ignored, so a release that stops decoding it does not free the actor. `TestBugReleaseThatIgnoresADerivedNameFreesNoActor`
   **Both ways out are worse.** This is a clear error, for an actor that had stopped already, and renaming the member cures it. Without the try, the hang of 4 is back.
   With the try and no mark, a stored name loses the mark that 4c12670 gave it, and a lenient release may read it as its default.
