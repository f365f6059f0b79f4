# A save hangs if a marshaler loops on a value that the program never makes

`save_probe_hangs`. **Fixed for an interval that is a number, and for most unmarshalers that decode into typed fields and stop at an error; open for the rest.** It came with [the writer's marks](bug-lenient-enum-passes-for-derived.md).

**How it shows.** An unmarshaler works out a schedule by adding an interval until it reaches the end. The member for the interval has another name than its field.
A save takes the member away to see whether it matters, the interval is zero, and the loop never ends. If it appends, it also eats memory. So too for a marshaler that is given the zero value.

**Fix.** A member with a digit, such as `7`, `"48h"` or a date, has its last digit changed to one that is not zero, and is not taken away. The zero value is written only to try a text without digits.
`TestSaveGivesNoMarshalerAStepOfZero` passes at 8ebcda1, and failed with the marks.

**Cost.** A lenient enum that is written with digits, and has the unmarshaler's default, gets no mark.

That left an interval that is a name, such as `"week"`, with an unmarshaler that takes an unknown name for zero. It also left one that steps by the difference of two numbers,
which the changed digits made zero or less for 3 of 30 pairs of consecutive days.

**Second fix.** Most unmarshalers need not be given another value at all (`internal/schema/probe_declared.go`). The member is first given three times: `"every":"week","every":true,"every":"week"`.
`encoding/json` objects to the second if it decodes the member into a Go string or number, and still ends with the true value. Such a member is marked as kept, and no other try is made.
A reader with that unmarshaler never took it for derived, so the mark stops no actor of that release. `TestSaveGivesNoOtherValueToAnUnmarshalerThatChecksKinds`

Where digits are still changed in all the elements of a list, a 9 is now carried, so whole numbers keep their order. `TestBugSaveProbeHangsOnADifference`, `TestSaveKeepsNamesakesInOrder`

A read had the same fault. When a member from the clock had changed, it gave the marshaler a 0 for each 1 in the value. It now tries 2, and 0 only if no other member then goes from 1 to 2. `TestReadGivesNoMarshalerAStepOfZero`

All four tests fail without these. No format has changed.

**Attacked.** That fix [broke eight kinds of sound type](bug-namesake-tries-regress.md). So a member is now given three times only where the older try is the greater risk:
a number that would be changed to another in the value, or a name, unless the value holds it as text and the JSON has digits too.
`TestBugSaveProbeHangs` had been given another unmarshaler. Its first case is kept, with the same value and assertion, in `TestSaveGivesNoOtherValueToAnUnmarshalerThatChecksKinds`, which also checks the mark.

**Its cost,** before it was narrowed. The states of `BenchmarkSave` that have marshalers took from 1.0 to 1.4 times as long, by the medians of three alternating runs on a busy machine, where runs of one build differed by up to 1.8 times.
Up to 32 namesakes in one value are asked about one by one, which reads it 33 times. Without that bound, a list of 250 took 29 ms to save against 1.3.
Such a member that the unmarshaler decodes and then ignores is now marked as kept. A later release that stops decoding it, and writes something else there, is refused: it must write that under another name, and declare the old one `actor.Dropped`.

**What is left.** The old tries are still made where the first shows nothing, or is not safe:

- the unmarshaler decodes the member into an `any`, or hides the error, as in `TestBugSaveProbeHangs`, which is expected to fail;
- the member is a text with digits, or neither a text nor a number, or each field of its struct has a member of its own besides;
- its struct has an interface, or a part with an unmarshaler of its own, which might take the other kind for zero;
- it has more than 32 namesakes in one value;
- it is a name that the value holds as text, beside a member with digits, or a number that would be changed to no other.

Giving a member three times has a hang of its own, which 4c12670 did not have: an unmarshaler that goes on after an error, as to an earlier form, then steps by zero. `TestBugSaveProbeHangsInAnEarlierForm` is expected to fail.
Undoing it would bring back the hang on an interval that is a name, which needs no second form. It was kept for that reason: see [which is worse](bug-namesake-tries-regress.md#a-second-attack), which also has three more hangs that came with the tries of namesakes.

A marshaler is still given the zero value if it writes a name that may be derived, and in a read, another text in each string.

**No try is safe for every type.** Take two types that write the same JSON for the value at hand and read it alike. One keeps the member, and the other derives it.
They differ only on some other input, so whoever tells them apart by calling them must give one, and either may loop on it. What remains is to call nothing, and three ways of that were built and run against this package's tests:

1. No tries and no marks, but for members that have a field. Nothing hangs, but stored names are read as others: `TestAMemberThatItsWriterKeptIsNeverTakenForDerived` and three more tests of wrong values failed.
2. No tries, and every member is marked as kept unless each field has a member of its own. Nothing hangs. But a struct with one renamed field and one member from the clock stops the next day, in the same release. Five tests of sound types failed.
3. No tries, and a digest of the Go value is kept in their place (in a table, for the experiment). A reader whose value has another digest takes no member for derived. Nothing hangs, and the tests of lenient enums that pass today still do.
   But three new cases, which all pass with the tries, failed. A release that puts a new name at the number 0, and moves its default to 1, had that name read as the old default, with no error: both values are 0.
   A type that works out hours in its unmarshaler and shows them stopped the next day. So did one with a member from the clock, in a release that renumbered an enum. It would also need a new version of the format.

The first and the third exchange a hang for a wrong value, and the second stops ordinary actors for certain.

**The way out.** Return an error for a name that is unknown, or an interval of zero.

**Rejected.** Undoing the marks: without them a stored name is read as another and saved, with no error, while this stops a turn and loses nothing.
A time limit on each try: Go cannot stop the loop, which would go on using a core and memory.

**Tried again, with [stamps](../../decisions/stamps-on-stored-values.md).** A stamped save made no tries, and left all to the shape. The five open tests passed. But eleven others failed, among them `TestAMemberThatItsWriterKeptIsNeverTakenForDerived`, in which a stored name is read as another.
A shape names the fields, and not the members that a marshaler makes of them. To refuse every member that it cannot account for [stops sound actors](bug-lenient-enum-passes-for-derived.md). Both were dropped.
