# A typed read gave 0 for a field that had moved, and still does for a renamed optional one

`typed_read_zeroes_a_moved_field`. What is left is **open,** as a case of `unstamped_value_is_misread`.

**Who found it.** One of our testers.

**How it showed.** A release moved `Cents` from an invoice into its fee. A Go client of the release before read 0 cents, with no error. So it did if a field with `omitempty` was renamed.

**The cause.** An answer has no stamp. A rename was seen only if one object both lacked a field that is always written, and had an unknown member.

**The fix.** A read also fails if one object lacks such a field, and another has an unknown member of that very name (`moves.go`). Only the Go client has typed reads that check this.

**Test.** `TestBugTypedReadZeroesAMovedField`.

**Cost.** A client whose own type leaves out a member, and elsewhere expects one of the same name that the nodes do not send, now gets an error. It must declare the first, or tag the second `omitempty`.

## What is left

An optional field that is renamed or moved is still read as 0. `{"Amount":900}` is also what a release sends that has added `Amount`, if `Cents` is 0 and left out, and that must be read.
We made any absent optional field count. That mended the case, and refused every added field in a struct with an `omitempty`, as `TestStoredValuesAreNeverLost` showed. It was not kept.
Only an answer that lists its omitted fields could tell them apart, which would be a new part of the API.

Upgrade the clients with such a release. `TestBugTypedReadZeroesARenamedOptional` is expected to fail.
