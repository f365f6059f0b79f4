# A lenient enum with unusual numbers may read a later name as its default

`lenient_enum_passes_for_derived`. **Fixed where the writer can see that the member is read; open for the rest.** It came from the attacks on the fix for [`marshaler_with_clock`](bug-marshaler-with-clock.md).

**Cause.** A member passed for derived if the struct had no field of its name, and nothing showed that the unmarshaler reads it. One that accepts any value of any kind
shows that only when it is given a name that it knows. Its marshaler writes those names, but only for the right numbers. If none of the numbers that are tried is right, an old host
reads a later release's name as the default, and saves that. A type that derives the member, and one that is the same but for one number and one name, answer every other probe alike.

**Fix.** The writer has the value, and marks the members that hold it (`internal/schema/probe_evidence.go`): a tab between the name and the colon. A reader never takes a marked member for derived.
A member is marked if the Go value has a field or a key of its name, if the value is read differently without it, or if it is read differently with what the zero value writes there.
The last finds a default that has changed. Members of one name are tried in all the elements of a list at once, and each is judged by what is then written for it.
A member that is in doubt gets no mark, and the reader probes it as before. So a want of evidence stops no actor.

**Tests.** `TestAMemberThatItsWriterKeptIsNeverTakenForDerived` and `TestADefaultThatHasChangedIsSeen` fail without it. `TestNoDerivedMemberIsMarkedAsKept` moves the clock during a save.
`TestMarksOfMembersNeverChange`, `TestMarksOfMembersGiveWayAtALimit`, `TestLookingForMarksFailsNoSave`.

**Format.** The marks belong to cluster version 4, and a host leaves them out until the cluster has reached that (`TestMarksOfMembersWaitForTheirVersion`). Replicas store these bytes without reading them, and version 3 already passes over tabs and takes them out of keys.
8ebcda1 and this build each read six states that the other had saved. A host of the earlier build does not heed the marks.

**Cost.** By `BenchmarkSave`, the median of five alternating runs on a very busy machine, where runs of one build differed by up to 1.8 times:

| State | Before | After | Bytes before | After |
| --- | --- | --- | --- | --- |
| no marshaler | 0.9 µs | 0.9 µs | 110 | 110 |
| six fields behind a marshaler | 13 µs | 30 µs | 110 | 116 |
| 100 of those | 1.1 ms | 2.3 ms | 11,101 | 11,701 |
| an enum in an object | 10 µs | 31 µs | 19 | 20 |
| four fields and three derived members | 21 µs | 57 µs | 94 | 104 |
| 100 of those | 1.4 ms | 5.8 ms | 9,501 | 10,501 |

A save now also gives an unmarshaler JSON that lacks a member, and has a marshaler write what that yields, and the zero value. An error or a panic there fails nothing.
A release that derives a member which an earlier one stored is now refused once the two differ, where it overwrote it.

**What is left.** Wherever there is no mark, an enum with unusual numbers still passes. Two tests show it, and are expected to fail.

- `TestBugLenientEnumPassesForDerived`: a value that was last saved before there were marks, or by a type with no unmarshaler, which pays for none.
  So too for a value that its marks would take over a limit, for over 1 MiB behind one unmarshaler, and for members that come after the tries have run out: 64 names or 4 MiB in a value, and in a save 256 KiB more than four times its size.
- `TestBugLenientEnumPassesForDerivedAtZero`: the releases have different names for the default, and no other name is written for zero. The writer's type then answers just as one that derives the member.

For the first, the stored bytes are those that a derived member would have left. For the second, the writer is as blind as the reader. No test of the type's methods can decide either.

**Tried again,** in [three ways that call nothing](bug-save-probe-hangs.md). None cured the first test, whose bytes no new writer has touched. Only marking every member as kept cured the second, and that stops sound actors.
Lists that are not written in their own order [had lost marks](bug-reordered-list-loses-marks.md), which is fixed.

**The way out.** Have the unmarshaler return an error for a name that it does not know, or give the field the member's name.

**Tried.** Nudging each number to its neighbour, and then to 22 likely others. That finds enums in tens, hundreds and powers of two, but no list is complete.

A stricter rule, with no probes: a member is derived only if its writer found the value whole without it, and every field shown by a member of its own name. It passes both open tests.
But every value that is stored already with a member from the clock would stop at the upgrade, as would every new one whose struct has a field under another name. Five tests of sound types failed,
among them `TestWhatAMarshalerMayWriteDifferently`. That stops ordinary actors for certain, to save one that needs two releases and an unmarshaler that hides its errors.

**Rejected.** Refusing whenever some number of the value shows nowhere in the JSON. A number that only another kind of element uses looks the same, and its actor would stop for good.
A digest of the Go value: a release that renumbered an enum, which is safe since names are stored, would stop every actor that has a member from the clock.

**Attacked,** with types that 8ebcda1 saved and read. The marks had broken them in three ways.

- [Derived members were marked as kept](bug-derived-member-marked-kept.md), and their actors stopped.
- [A save could hang](bug-save-probe-hangs.md).
- A state of 490 KB, in 3,000 rows of 20 members that no field is named for, took 7 s to save on a very busy machine, against 0.5 s. The tries now end sooner, as above
  (`TestSaveReadsALargeStateOnlyAFewTimes`), so the later members of such a state have no marks. A small value still gets all its tries: a list nested 60 deep took 157 ms against 4.

Read for, and not found: ids, call keys and digests of mail take the marks off first, and a client's view is written afresh. The tries work on copies, never on the handler's value.

**The step to version 4** was tried with three real nodes under the load and the checks of `test/record`, before the marks were held back. No run had a violation.
From 8ebcda1 the nodes were upgraded one at a time with `--cluster-version 3`, taken back, and upgraded without it (80,757 messages). The version rose after the last.
8ebcda1 then refuses to run and says why, but only after it has opened the store, so files change. The new program went on from that folder.
Folders of 4401034 were read after a clean stop and after a kill (42,161 messages), and 4401034 then refused one and left it untouched.

**Tried again, with [stamps](../../decisions/stamps-on-stored-values.md).** With every save of the package's tests stamped, the three open tests still fail: the first value has no stamp, and in the other two both releases have one shape.
We then let a stamped member pass for derived only if each of its writer's fields has a member of its own, and made no tries at a save. That cured those two, and [the five hangs](bug-save-probe-hangs.md).
But 16 other tests failed, nearly all of sound types, with `TestBugSmallMapWithClockMemberStopsActor` among them: a type with one field under another name and one member from the clock cannot read what it saved the day before. So it was dropped.

**Tried again, and fixed for an enum that is a type's only member.** We refused every changed name while some integer of the value showed nowhere in the JSON. That cured the first two open tests, and stopped the sound union of `TestLenientEnumIsSeenWhereverItIs`,
as "Rejected" above had foreseen. But if the JSON has no other member, the integer has no other place to be stored. That much is kept, and the two tests pass, as `TestBugLoneMemberPassesForDerived` and `TestBugLoneMemberPassesForDerivedAtZero`.
`TestBugLenientEnumPassesForDerived` now has the enum beside another member, and is still expected to fail.

**Why no fix is left.** Take two programs with the fields of `portCustoms`. Both write `"regime":"free"` for the number 0, and read every JSON as 0 unless it has the name "bonded".
In one, "transit" was stored by a later release, for its own 0. In the other the member comes from the clock, was "transit" yesterday, and is never read.
The writers store the same bytes, and whatever they try of their own methods shows a member that is ignored, so they make the same marks and stamps. The readers differ only for the name "bonded" and the number 4711, which nothing stored mentions.
The first must be refused and the second must be served. So a reader would have to guess that name or that number, and no finite list of guesses has them all.
The sorted run of `TestBugLenientEnumPassesForDerivedInASortedRun` is another matter: see [the tries of namesakes](bug-namesake-tries-regress.md).
