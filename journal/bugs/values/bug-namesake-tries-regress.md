# The tries of 66da3db misread, stopped or hung types that were sound

`namesake_tries_regress`. Found by attacking the fixes for [reordered lists](bug-reordered-list-loses-marks.md) and [hanging saves](bug-save-probe-hangs.md). It was in no release.
Each of these eight tests, in `internal/migrate/frozen/namesake_tries_test.go`, passes at 4c12670, fails at 66da3db and passes now. No format has changed.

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

**A new hang, fixed,** and since [undone for the proofs](#a-third-attack-and-a-verdict). The first proof in `followers` changed some namesakes without asking whether one then met another. A list that counts down by 1 got a step of zero.
Every try of a part of the group, but for the two proofs, asks that, and takes 1.0 for 1.

**The balances, fixed.** One search replaces the guesses of the first, the last and each by itself (`turningPoints`). It changes more and more of the group, largest first so that none meets the next, and finds by halves where the value changes.
The rest go unmarked if the value is read as it is with them changed.
`TestBalanceThatIsNextToAStoredOneStopsNoActor` and `TestBalanceDeepInALongListStopsNoActor` pass at 4c12670 and fail at f9f6057.

**Its cost.** Such a list of n lines is decoded about log2(n) times more, within 16 MiB for a save. With its balance in the first line, one of 87 KB took 255 ms to save, against 111 at f9f6057 and 63 at 4c12670.
One of 880 KB took 1.8 s, against 0.7 and 0.46. A reversed list of an enum takes as long as at f9f6057. These are the best of three, on a busy machine.

**What stays, and why.** Each has a test that passes at 4c12670 and is expected to fail now.

1. A long list has many stored balances beside it. The actor stops with an error. `TestBugManyBalancesInALongListStopActor`
   **The old bug was worse.** To leave members unmarked without proof was tried: an earlier release then read the codes 71 and 70 as 71 and 0, with no error, as 4c12670 does. `TestCodeThatIsHiddenByTheTryOfAnotherIsKept`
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


## A third attack, and a verdict

This was on aab71a6, against 4c12670, by someone who wrote none of the three commits. The generators are not kept.
One made lists of two to four lenient codes, mostly consecutive, held in eight ways and decoded into typed fields or an `any`. Each build read its own a day later, and in six releases that lack codes.
The other made lists of 4 to 2,000 elements, of which half store a day, as a number, a pointer, a text, a date or a `time.Time`, and half work it out from the last of those and the clock. Neither looked for hangs.

**Three new bugs, fixed.** Each test passes at 4c12670 and fails at aab71a6.

1. *A wrong value.* aab71a6 left members unmarked without proof if as many numbers had changed as members were found. One number may hold several codes, so 73 and 72 were read as 73 and the default.
   The rule is gone, and the proof is always made. `TestCodesThatShareANumberAreKept`
   That also frees a balance that is 1 less than one held as text. `TestBalanceThatIsNextToOneHeldAsTextStopsNoActor` was an expected failure.
2. *A wrong value.* A carry made each of the sorted codes 99, 100 and 101 the next, and the last the default 99. That is the same value, so none was marked.
   The try of 4c12670, without the carry, is now made as well. `TestSortedCodesThatACarryOnlyRotatesAreKept`
3. *Ordinary actors stopped.* aab71a6 skipped the first proof if any derived member was 1 less than a stored one, as in most long lists. The search that took its place ran out of tries, or miscounted.
   Of the lists in a field of their own name, 60 of 120 with 20 elements stopped a day later, and 20 of 24 longer ones. None did at 4c12670 or f9f6057, and none does now. `TestEstimatesAmongStoredDaysStopNoActor`

**What that cost.** The fix for 3 undoes the second attack's fix for a list that counts down by 1, which hangs again if its unmarshaler steps by that difference without checking it.
Its test is unchanged, but is now `TestBugSaveProbeHangsOnACountdown`, and is expected to fail. The stop was worse: it needs no fault in the program, and leaves a stored state unreadable. The hang needs an unchecked loop, and stores nothing.
The fix for 2 is one more decode for each derived group in which a 9 is carried. A list that keeps only its step is then given 9 and 8 for 8 and 9, as at 4c12670.

**One new wrong value stays.** A sorted list of consecutive codes that has the default among them and passes a 9, such as 99, 99, 100 and 101, loses a mark that 4c12670 gave it. That was 10 reads in 61,649 lists.
`TestBugLenientEnumPassesForDerivedInASortedRun` is expected to fail. **The old bug was worse.** A build without the carry was run beside this one: 29 reads were wrong only without it, and 2 only with it.

**Verdict: keep 66da3db, f9f6057 and aab71a6, with these fixes.** In the last run, of 6,409 lists, 1,543 reads that 4c12670 gets wrong with no error are now refused. One is newly wrong, and no sound one is newly refused.
What is new and worse is that one kind of wrong value, four kinds of hang that each need an unchecked loop, the two stops above, and time.
The generated lists took from one to three times as long to save as at 4c12670. Those of `time.Time` are tried one element at a time, within the bound of 1 MiB: 300 took 46 ms against 7, and 2,000 took 148 against 66, on a busy machine.
To undo the three commits would exchange those for many more wrong values. Each attack has still found a new bug in the last one's fix, so add no rule here that leaves a member unmarked without a proof.
