# A typed read gives 0 for a field that has moved, or a renamed optional one

`typed_read_zeroes_a_moved_field`. It is **open,** as a case of `unstamped_value_is_misread`.

**Who found it.** One of our testers.

**How it showed.** A release moved `Cents` from an invoice into its fee. A Go client of the release before read 0 cents, with no error. So it did if a field with `omitempty` was renamed.

**The cause.** An answer has no stamp. A rename was seen only if one object both lacked a field that is always written, and had an unknown member.

**The attempt.** A read was made to fail if one object lacked such a field, and another had an unknown member of that very name. That mended the case.
But a tester showed that it stopped a client that was only rebuilt (`unchanged_go_client_is_told_of_a_move`): its type had an invoice's `note`, which the nodes omit when it is empty, and not the lines' `note`.
The client's type and the bytes are the same as after a move, so no rule in the client tells the two apart. It was undone.

**Tests.** `TestBugTypedReadZeroesAMovedField` is expected to fail, and `TestBugUnchangedGoClientIsToldOfAMove` holds the other side.

## Optional fields

An optional field that is renamed or moved is still read as 0. `{"Amount":900}` is also what a release sends that has added `Amount`, if `Cents` is 0 and left out, and that must be read.
We made any absent optional field count. That mended the case, and refused every added field in a struct with an `omitempty`, as `TestStoredValuesAreNeverLost` showed. It was not kept.
Only an answer that lists its omitted fields could tell them apart, which would be a new part of the API.

Upgrade the clients with such a release. `TestBugTypedReadZeroesARenamedOptional` is expected to fail.
