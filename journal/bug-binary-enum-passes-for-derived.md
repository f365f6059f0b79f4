# An enum in a binary form may pass for derived, and be read as another

`binary_enum_passes_for_derived`. **Fixed for consecutive numbers; open for texts and other numbers.** It is a gap in [the digests of binary states](bug-retype-is-misread.md), found while fixing [their kin](bug-derived-interface-stops-actor.md).

**How it shows.** `MarshalBinary` writes a byte for the means of payment: 0 for card, 1 for cash, and 0 for anything else, as a `switch` with no default does.
A release swaps the two. It reads a stored card as cash, without an error.

**Cause.** The digest differs, so the reader changes the field to see whether the form depends on it. The changed value is none that the enum has, and is written as 0 too. So the field passes for derived.

**Fix.** An integer is now also changed to each of its neighbours, and the form must be the same all three times. `TestNoEnumInABinaryFormPassesForDerived` fails without that.

**Cost.** None for a save, and no bytes. A read makes four more decodes and four more encodes for each derived integer that has changed. Not measured.

**What is left.** An enum of texts, or of numbers that are not consecutive. `TestBugBinaryEnumPassesForDerived` is expected to fail.
It touches only the value that is written as unknown ones are. Whoever changes the form has every other stored value refused, which shows the mistake.
The writer cannot help by a test of its own: it has "card", and every change that it can think of is written alike.

**The way out.** Have `MarshalBinary` return an error for a value that it does not know.

**Rejected,** without being built. Storing the text itself, for the reader to try: that would put a field of an encrypted form on the disk in the clear.
Changing bytes of the form to find the enum's other values: a changed length can make an unmarshaler allocate without limit.
