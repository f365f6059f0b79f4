# A marshaler hid a move between two omitted fields

**Who found it.** An independent tester, on real processes, as `marshaler_hides_an_omitted_move`.

**How it showed.** After a `Migrate` from one `omitempty` field to another, an older client's `Read` gave 0 for 1,000 cents, if the state had a `MarshalJSON`.

**The cause.** `CheckOmitted` left every type with a marshaler out of both outlines, since its fields need not be its members.

**The fix.** A field counts there if its tag omits it, unless the JSON has only other names than the struct's fields. That rest is a case of [`old_client_reads_zero`](bug-old-client-reads-zero.md).

**Test.** `TestMarshalerHidesNoMoveBetweenOmittedFields`.

**Cost.** If a deploy changes such a tag beneath the same JSON, an older client's read fails while that field is empty.
