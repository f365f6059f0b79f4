# A renumbered enum changes a client's message

**Who found it.** An independent tester, on real processes, as `renumbered_enum_changes_a_clients_message`.

**How it shows.** A deploy puts `draft` before `booked` in an enum whose field has `omitempty`. An older Go client sends `booked`, and the handler gets `draft`. Its `Read` gave `booked` for a draft.

**The cause.** JSON leaves the 0 out, and each side reads that as its own 0. Only stored values had the zero's name.

**The fix of the read.** An outline has the name of each enum's 0, and a typed read fails if the answer leaves out one that differs. What is left is [a repeated `Ask`](bug-first-reply-is-read-by-a-later-numbering.md).

**What was tried for the send.** `EncodeRequest` wrote each 0 that has a name, also within a struct that is omitted. But a node tells an absent member from a given one.
Independent testers found three acknowledged wrong writes, none of which needed a renumbering:

- `omitted_enum_arrives_as_a_set_pointer`. The nodes had made the field a pointer. An edit of a note gave the handler `&standard` for nil, and overwrote `express`.
- `named_zero_picks_the_wrong_form_of_a_convert`. An omitted struct was written with only its enums, so the body fitted the wrong form of a `Convert`, or got 400.
- `named_zero_is_taken_for_a_given_field`. An `UnmarshalJSON` that notes which members were given reset a speed, with no deploy at all.

In each, a redelivery across the client's upgrade also lost its first answer. And the name was still missing in two cases: `enveloped_enum_is_sent_unnamed`, where a marshaler writes the struct
under members of its own, and `one_field_leaves_every_zero_unnamed`, where one struct with defaults cost the whole body its names.

That was worse than the bug, so it was undone, and bodies are as they were. A fix must carry the names beside the body, which changes the protocol. That has not been tried.

**Tests.** `TestBodyLeavesOutAnOmittedEnum` pins the bodies, and `TestOmittedEnumIsNotReadByAnotherNumbering` shows the read.

**Cost.** Beneath a marshaler, a client with another 0 may fail to read a value that was not left out.

**Ended.** [The gate refuses such a release](../../decisions/332-what-clients-omit.md): `TestEnumThatClientsOmitKeepsItsZero`.
