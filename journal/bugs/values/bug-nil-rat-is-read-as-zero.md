# A nil `*big.Rat` was read as 0

**Who found it.** One of our testers, in the work on [stamps](../../decisions/stamps-on-stored-values.md). Before those, every omitted nil was misread.

**How it showed.** A release turned an account's limit from `*big.Rat` into `big.Rat` with `omitzero`, and declared nothing. It should have waited. It read "no limit" as 0, and refused a charge for good.

**The cause.** An optional may stand for a nil. A struct with methods passed for one if its zero did not come back from JSON as Go's zero. But that is true of any type whose unmarshaler allocates, such as `big.Float` and `regexp.Regexp`.

**The fix.** Only a struct whose zero is written as `null` is trusted with a pointer's nil. And one whose zero comes back equal, by the comparison of a save, is no optional at all.

**Test.** `TestBugNilRatIsReadAsZero`, in `internal/schema`.

**Cost.** To turn a pointer into an optional that writes no `null` now takes a conversion, if a nil is stored.
