# An omitted amount with other Go fields stopped a client's reads

**Who found it.** An independent tester, on real processes, as `omitted_amount_with_other_go_fields_stops_reads`. It came with [an earlier fix](bug-client-reads-zero-for-a-field-moved-out-of-a-struct.md).

**How it showed.** A deploy gave a `Money` with a `MarshalJSON` other Go fields beneath the same JSON. An older client's `Read`, `Ask` and `Feed` failed wherever the amount was omitted.

**The cause.** Within an absent member the client took a marshaler's Go fields for members, which the outer field's `omitzero` had left out.

**The fix.** There, a field beneath either side's marshaler counts only if its own tag omits it.

**Test.** `TestOmittedMarshalerMayHaveOtherGoFields`.

**Cost.** A move of any other field out of such a struct is missed again, as a case of [`old_client_reads_zero`](bug-old-client-reads-zero.md).
A field that has such a tag, and is renamed beneath the same JSON, still fails the read while its struct is omitted.

This exemption and its test [have been replaced](../../decisions/333-doubt-beneath-a-marshaler.md): such a read fails again.
