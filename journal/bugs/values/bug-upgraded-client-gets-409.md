# An upgraded client got 409 for a redelivery

`upgraded_go_client_gets_409_for_a_redelivery`. Earlier releases have it too. A part is open, as `redelivery_in_another_form_gets_409`.

**Who found it.** One of our testers.

**How it showed.** A release added a field to a message, or only moved one. The upgraded Go client sent an applied event again, and got 409 `id_reused`. The advice was "Use another id", which would have charged the fee twice.

**The cause.** A receipt knows its message by a hash of the body's bytes, and a typed client writes those from its present struct.

**The fix.** When the hashes differ, the host reads the first body from the history, or from memory if that turn is not yet saved. The two are one message if they have the same name, and differ only
in the order of a struct's members and in members that one leaves out and the other gives as zero (`schema.Alike`). The message's type says what is a struct and what is zero, so a pointer to 0 is no nil.
We do not decode the two and compare the values. That would run the program's unmarshalers, and would take two bodies for one if they differed in a dropped field, or in digits that a float rounds away.
In any doubt the answer is still 409, whose text and documents now warn against a new id. No format changes, and an old host answers as it did.

**Tests.** `TestBugUpgradedClientGets409` fails without it. `TestAlikeBodies` has the pairs that must stay apart, and `TestAlikeBodiesAreReadAsOneValue` checks generated pairs against the decoder. The tester's script now holds.

**Cost.** Two pointers for each unsaved turn. An old id with other bytes also reads the history.
Two bodies of 1 MiB with 80,000 elements that all differ took 0.2 to 0.3 s to compare, four or five times as long as to decode one.

## What is left

**Open.** `TestBugLateRedeliveryGets409` is expected to fail. It shows the first of these.

- The first body has left the history, or was erased. Only its hash is left, from which the earlier form cannot be had. A second hash, of a form that no release changes, would need a new format, and would not help the receipts that exist.
- A field was renamed, retyped or removed, also by a rollback. Or the message has a `Convert`, and the bodies' outermost members do not show which form they have.
- The change is within a type that has its own unmarshaler, or the new field is of such a type and no pointer. Only the program's code knows what those bytes mean.
- The change lies over 16 levels deep, or in a struct that is embedded through a pointer. Or the release has removed the message.
- The new field is a `json.Number`. Or the first body is [over four times as long as the repeat](../security/bug-tiny-repeats-starve-other-tokens.md), by more than 4 KiB.

One of our testers has shown the `Convert`, the embedded pointer, the `json.Number` and the new field with an unmarshaler on real nodes, as `added_zero_field_still_gets_409`. The first two could be mended, and we have not tried.

**The way out.** Tag a new field `omitzero`, and move none. Never give the same event a new id.
