# A string with no mark is still misread after a change to `[]byte`

`unmarked_string_is_retyped`. **Open.** It is what [`retype_is_misread`](bug-retype-is-misread.md) left, and breaks P68.

**How it shows.** In `TestBugUnmarkedStringIsRetyped` a field held `"HELD"`, and a later release makes it a `[]byte`. That reads the bytes 1c42c3, with no error. The word was either stored before version 3,
or written by a marshaler from a number. By reading, the same goes for a value so near its limit that it is saved without marks.

**No fix is possible for the old values.** The text `"HELD"` and those three bytes were stored alike, so a reader that refused the one would refuse every sound `[]byte` of that age.
The same goes for a binary form of that age whose layout a release changes (`TestBugUnmarkedFormIsMisread`): the stored bytes are a sound value in both layouts.

**Tried, for marshalers.** We marked as text every string that a value does not hold. The test's second case then got its error. But a marshaler that writes a `[3]byte` as base64 was marked as text too:
a release that rightly made it a `[]byte` was refused, where it reads it today, and one that made it a `string` still misread it. One test of the package also failed, for its stored bytes had changed.
Nothing outside a marshaler shows which of the two it means, so this was dropped.

**Meanwhile.** Give a field a new name, or a `Migrate`, when it changes between text and bytes.

**Tried again, with [stamps](../../decisions/stamps-on-stored-values.md): fixed for a marshaler's word.** The shape says that the writer's field was a number, a flag or a text, and a `[]byte` that takes its string for base64 now fails (`TestMarshalersWordIsNotReadAsBytes`).
A list or a struct may rightly be written as base64, so a word that is made from one of those is still misread. So are the values without a stamp, which the open tests have.
