# A lenient unmarshaler's default was refused

`lenient_unmarshaler_refuses_its_default`

**Who found it.** One of our testers, in an attack on that check.

**How it showed.** `{"speed":"STANDARD"}` and `{"speed":1}` got 400, from an unmarshaler that reads both as its default, as it does any unknown value.

**The cause.** The [check for fields that are not read](bug-body-field-behind-unmarshaler-is-applied-as-zero.md) changes the member, and saw no difference.

**The fix.** A value that is written again in another case, or as another kind of JSON and not as zero, is not asked about. Nor is an empty text.

**Second fix.** Another name for the default, decoded through an `any`, looked just like a member that is not read. But `encoding/json` objects to `1e999` for an `any`, and passes over it in a member without a field.
So the member counts as read if that number is refused there, and taken under a name that no type has.

**What is left.** An unmarshaler that decodes all members into a map, or hides its errors, answers alike whether or not it looks at the member, for all but the values that it knows. To take the body would apply a forgotten field as its default.
That is open, as `unmarshaler_hides_what_it_reads`. A client's body has no stamp to help.

**Tests.** `TestBugLenientUnmarshalerTakesItsDefault` and `TestBugAnotherNameForTheDefaultIsRefused`.

**Cost.** Two more small reads, for a member that would have been refused.
