# A renamed field that had no value skipped its Convert

`convert_skipped`. `Blocked bool` with `omitempty` became `MayShip bool`, with a `Convert`. A customer who was not blocked had
no such field stored, so the new type lost nothing in reading it, the conversion never ran, and `MayShip` was false.

**Cause.** A value was read as the first type that lost nothing. That several types may do so was not considered.

**Fix.** `conversions.read` in `actor/convert.go` tries every form, and notes each one's *gaps*: fields that it always writes and
the JSON lacks, and nulls that it has no field for. A form is dropped if another has only some of its gaps. Those that are left must
convert to equal values, or the read fails. Both forms may really write the same JSON for different meanings (`{}`, if both flags
are `omitempty`), and then no reader can know. So a turn that would save such an item, message, timer, sequel or reply now fails, with
advice to drop the tag. A client's body goes by the same rule, and gets 400 where it is ambiguous.

**Tests.** `TestBugConvertSkipped`, `TestValueOfEitherFormIsNeverGuessed`.

**Cost.** A type with a `Convert` is decoded once for each form, off the fast path, on reads and now on writes. Not measured. Other types
pay nothing. A `Convert` may now run on a value that turns out to need none, so it must have no side effects.

**What is left.** The conversions given to `Provide`, and those for a service's result, are not known where the value is written. An ambiguous one
is saved, and fails with a clear error when it is read.

**Rejected.** Refusing at start-up any two forms that can write the same JSON. That would refuse the commonest rename, in which zero means zero in both.
