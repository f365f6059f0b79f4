# A field that an unmarshaler did not read was applied as zero

`body_field_behind_unmarshaler_is_applied_as_zero`

**Who found it.** One of our testers.

**How it showed.** A payment of 900 cents got 200, used up its id, and counted as 0. Its struct had gained a field that its `UnmarshalJSON` did not read, or had got that method from an embedded struct.

**The cause.** A client's body is compared with what the message writes again. Only a member that was not written at all was asked about. One that was written with another value, here 0, passed for normalised.

**The fix.** `changedFields`, in `internal/schema/body_ignored.go`, asks about those too, if the struct has a field of that name. Unless the unmarshaler notices when the member is changed or taken away, the body gets 400. A struct with a promoted unmarshaler is not refused at start-up, since reflection cannot tell that method from one of its own.

**What is left.** A member for which the struct has no field of that name still counts as derived, as the documents allow.

**Test.** `TestBugFieldBehindAnUnmarshalerIsNotIgnored`.

**Cost.** A few more decodes of a small part of the body for each field that an unmarshaler normalises.
