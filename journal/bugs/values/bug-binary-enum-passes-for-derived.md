# An enum in a binary form may pass for derived, and be read as another

`binary_enum_passes_for_derived`. **Fixed for numbers up to 65,536; open for texts and larger numbers.** It is a gap in [the digests of binary states](bug-retype-is-misread.md), found while fixing [their kin](bug-derived-interface-stops-actor.md).

**How it shows.** `MarshalBinary` writes a byte for the means of payment: 0 for card, 1 for cash, and 0 for anything else, as a `switch` with no default does.
A release swaps the two. It reads a stored card as cash, without an error.

**Cause.** The digest differs, so the reader changes the field to see whether the form depends on it. The changed value is none that the enum has, and is written as 0 too. So the field passes for derived.

**Fix.** An integer is now also changed to each of its neighbours, and the form must be the same all three times. `TestNoEnumInABinaryFormPassesForDerived` fails without that.

**Cost.** None for a save, and no bytes. A read makes four more decodes and four more encodes for each derived integer that has changed. Not measured.

**Second fix.** The stored digest says which number the writer had. The reader goes through the numbers from -65,536 to 65,536 for one with that digest, calling none of the program's code,
and tries that one too (`stepTo` in `internal/schema/binary_digest.go`). If this release writes it differently, the field is stored and has been misread. That works for states that are stored already.
`TestNoSparseEnumInABinaryFormPassesForDerived` fails without it. In a list the search ends sooner: at 2,097 for 1,000 elements.

**Its cost.** None for a save, or for a read in which nothing differs. A derived integer that has changed, and is too large to be found, makes a read take 0.6 ms against 0.02, and 10 ms against 4 if it is the same in 1,000 elements.
These are medians of three alternating runs.

**Reviewed,** by reading and [with generated states](bug-namesake-tries-regress.md#a-second-attack). The stored number is one more try beside the others, so it cannot excuse a field that was refused before. It refuses only if the form changes with the field, and its search is bounded. Nothing was found.

**Third fix.** An integer in an array or behind a pointer is changed to its neighbours too. `TestNoEnumInAnArrayOrBehindAPointerPassesForDerived` fails without that. It costs what the first fix does.

**What is left.** An enum of texts, or of larger numbers, or a sparse one in an array or behind a pointer. So too if the reader's release lacks the writer's number, and the neighbours of its own. `TestBugBinaryEnumPassesForDerived` is expected to fail.
It touches only the value that is written as unknown ones are. Whoever changes the form has every other stored value refused, which shows the mistake.
The writer cannot help by a test of its own: it has "card", and every change that it can think of is written alike.

**The way out.** Have `MarshalBinary` return an error for a value that it does not know.

**Tried for texts.** Each of these made the open test pass.

1. The reader flips a bit in each byte of the form, to learn the enum's other texts from the unmarshaler. A sound state with a derived label, whose form begins with the length of a list,
   then asked for 17 GB. Under a limit of 4 GB the process ended, which no `recover` catches.
2. No text is ever excused. Every state with a text from the clock then stops once that changes: `TestDerivedFieldOfAnyKindStopsNoBinaryState` and `TestOnlyTheDerivedPartsOfAFieldAreExcused` failed.

**Why nothing else is enough.** Let one release have card and cash, and the next have wire and cash. Compare a type that always writes 0, and sets the text from the clock: "card" on one day, "wire" on the next.
Their writers store the same, whatever they are made to add, and their readers answer alike for every text but "cash" and every form but 1. The reader must refuse the first and accept the second.
So it must guess a text, or change the form. The same holds for numbers: put two that are far apart, and far from the third, for "card" and "wire".
Nor would it help to store which build wrote the state. Each deploy is another build, and the type with the clock must survive one.

**Rejected,** without being built. Storing the text itself, for the reader to try. That would see two texts change places, but not the case above, and would put a field of an encrypted form on the disk in the clear.

**Tried again, with [stamps](../../decisions/stamps-on-stored-values.md).** With the save stamped, the open test still fails. The two releases have the same fields and differ only in their methods, so the argument above holds for anything that a stamp could say of the type. Nothing new was built.
