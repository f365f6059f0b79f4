# A lenient enum with unusual numbers may read a later name as its default

`lenient_enum_passes_for_derived`. Open. It is what is left of the attacks on the fix for [`marshaler_with_clock`](bug-marshaler-with-clock.md).

**Cause.** A member passes for derived if the struct has no field of its name, and nothing shows that the unmarshaler reads it. One that accepts any value of any kind
shows that only when it is given a name that it knows. Its marshaler writes those names, but only for the right numbers. If none of the numbers that are tried is right, an old host
reads a later release's name as the default, and saves that. Fewer numbers are tried in a value of over about 50 KB that cannot be cut down, and no part after the first 256 is tried.

**Test.** `TestBugLenientEnumPassesForDerived`, which is expected to fail.

**The way out.** Have the unmarshaler return an error for a name that it does not know, or give the field the member's name.

**Tried.** Nudging each number to its neighbour, and then to 22 likely others. That finds enums in tens, hundreds and powers of two, but no list is complete.

**Rejected.** Refusing whenever some number of the value shows nowhere in the JSON. A number that only another kind of element uses looks the same, and its actor would stop for good.
Undoing the fix for `marshaler_with_clock`: that stopped an actor for good within one release, and this needs two releases and an unmarshaler that hides its errors.

**Why more probing cannot close it.** Take a type whose member is derived, and one that is the same but for one number and one name, which it writes and reads. They answer every probe alike
unless it hits on that number or that name. The first must be read and the second refused, so a reader that has only the JSON and the type's methods is wrong about one of them.

**Left to try.** The writer has what the reader lacks: the value itself. It could take each member away, see whether it then reads another value, and mark those that matter. A reader would never excuse a marked member.
That changes what is stored, adds decodes to every save of a type with a marshaler, and does nothing for what is stored already. It has not been built.
