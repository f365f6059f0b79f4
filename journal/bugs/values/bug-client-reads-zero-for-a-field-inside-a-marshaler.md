# A client read 0 for a renamed field inside a marshaler

**Who found it.** An independent tester, on real processes, as `client_reads_zero_for_a_field_inside_a_marshaler`.

**How it showed.** An `omitempty` field was renamed for clients. Its struct lay in a `Null[T]`, in a list with a `MarshalJSON`, or in a union of `actor.Kinds`. An older client read 900 cents as 0.

**The cause.** An outline had nothing of such a list's element, or of an interface's kinds. The JSON of a `Null[T]` has none of its fields' names, so the check never reached `T`.

**The fix.** Elements and kinds are described as hidden fields are, and compared when the client has passed over a member. `T` is reached [as any absent member now is](bug-client-reads-zero-for-a-field-moved-out-of-a-struct.md).

**Test.** `TestWrapperHidesNoRenamedField`.

**Cost.** A client writes each value of such a type again, to see what it has passed over. If that is a member of a reply, it asks for the outlines.
