# A client read 0 for a renamed field of a type with an unmarshaler

**Who found it.** An independent tester, as `unmarshaler_zeroes_a_renamed_field`.

**How it showed.** A state had an `UnmarshalJSON`, for a default. After a rename, an older client read 0 for 900.

**The cause.** Outlines did not look into a type with any JSON method.

**The fix.** An unmarshaler does not change what is written, so such a type is outlined like any other. A struct with a marshaler is outlined by its fields too, but may write members that are not among them. Those go under a new name, which earlier clients pass over.

**Test.** `TestNoTypedReadZeroesAMovedField`.

**Cost.** An older client whose unmarshaler knows both names now fails for the new one.

**What is left.** A rename that is made only within a `MarshalJSON`, of a member that it omits when empty, shows in no outline.
