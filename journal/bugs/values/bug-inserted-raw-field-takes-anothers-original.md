# An inserted raw field takes another's value

`inserted_raw_field_takes_anothers_original`. **Open,** as a case of [`inserted_field_reads_other_bytes`](bug-inserted-field-reads-other-bytes.md). It breaks P128. Version 9 has it too.

**Who found it.** One of our testers.

**How it shows.** A binary state's form is a JSON list of its fields, and one is a `json.RawMessage` with a space in it. A release inserts another before it, with no `Migrate`. The new field gets the old one's value, with no error.
With a handwritten form that is refused, but was not while [an attempt at another bug](bug-empty-number-stops-a-binary-state.md) stood.

**The cause.** By reading: a field that comes back in another spelling gets no digest, and its original is found by its JSON alone. We built no fix.

**Test.** The tester's script, which was expected to fail. It went with [the old writer](../../decisions/181-the-runtime-writes-values.md).

**The way out.** Add fields at the end, or add a `Migrate`.
