# A lenient unmarshaler's default was refused

`lenient_unmarshaler_refuses_its_default`

**Who found it.** One of our testers, in an attack on that check.

**How it showed.** `{"speed":"STANDARD"}` and `{"speed":1}` got 400, from an unmarshaler that reads both as its default, as it does any unknown value.

**The cause.** The [check for fields that are not read](bug-body-field-behind-unmarshaler-is-applied-as-zero.md) changes the member, and saw no difference.

**The fix.** A value that is written again in another case, or as another kind of JSON and not as zero, is not asked about. Nor is an empty text.

**What is left.** Another name for the default, decoded through an `any` by an unmarshaler that objects to nothing, looks just like a member that is not read, and gets 400. That is open, as `unmarshaler_hides_what_it_reads`.

**Test.** `TestBugLenientUnmarshalerTakesItsDefault`.

**Cost.** None.
