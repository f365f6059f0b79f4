# A save hangs if a marshaler loops on a value that the program never makes

`save_probe_hangs`. **Fixed for an interval that is itself a number or a text with digits; open for the rest.** It came with [the writer's marks](bug-lenient-enum-passes-for-derived.md).

**How it shows.** An unmarshaler works out a schedule by adding an interval until it reaches the end. The member for the interval has another name than its field.
A save takes the member away to see whether it matters, the interval is zero, and the loop never ends. If it appends, it also eats memory. So too for a marshaler that is given the zero value.

**Fix.** A member with a digit, such as `7`, `"48h"` or a date, has its last digit changed to one that is not zero, and is not taken away. The zero value is written only to try a text without digits.
`TestSaveGivesNoMarshalerAStepOfZero` passes at 8ebcda1, and failed with the marks.

**Cost.** A lenient enum that is written with digits, and has the unmarshaler's default, gets no mark.

**What is left.** An interval that is a name, such as `"week"`, with an unmarshaler that takes an unknown name for zero. `TestBugSaveProbeHangs` is expected to fail.
That is just the lenient enum that the marks are for, so it must be tried. A marshaler that loops on the zero value still hangs too, if its type has such a text.
So does an unmarshaler that steps by the difference of two numbers, which the changed digits can make zero or less: 3 of 30 pairs of consecutive days. `TestBugSaveProbeHangsOnADifference` is expected to fail.

**The way out.** Return an error for a name that is unknown, or an interval of zero.

**Rejected.** Undoing the marks: without them a stored name is read as another and saved, with no error, while this stops a turn and loses nothing.
A time limit on each try: Go cannot stop the loop, which would go on using a core and memory.
