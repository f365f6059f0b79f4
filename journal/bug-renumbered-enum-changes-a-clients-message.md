# A renumbered enum changed a client's message

**Who found it.** An independent tester, on real processes, as `renumbered_enum_changes_a_clients_message`.

**How it showed.** A deploy put `draft` before `booked` in an enum whose field had `omitempty`. An older Go client sent `booked`, and the handler got `draft`. Its `Read` gave `booked` for a draft.

**The cause.** JSON left the 0 out, and each side read that as its own 0. Only stored values had the zero's name.

**The fix.** `EncodeRequest` writes each 0 that has a name, also within a struct that is omitted. Beneath a marshaler it does so only if the type reads the same value from that.
An outline has the name of each enum's 0, and a typed read fails if the answer leaves out one that differs.
What is left is [`enveloped_enum_is_sent_unnamed`](bug-enveloped-enum-is-sent-unnamed.md).

**Tests.** `TestBodyNamesAnEnumsZero` and `TestOmittedEnumIsNotReadByAnotherNumbering`.

**Cost.** A client that has a new enum field gets 400 from older nodes even while that is 0, unless its 0 has no name or is an `actor.UnsetName`. Such a body is longer, and is read back once more.
Beneath a marshaler, a client with another 0 may fail to read a value that was not left out.
