# A method `Cmp` passed for equality

**Who found it.** The outside tester, as finding 7. It was reproduced at 379c13b, on real processes.

**How it showed.** A bid whose marshaler left out the bidder was acknowledged. So was a `big.Float` of 256 bits, which came back with 64 and rounded later deposits away.

**The cause.** The check at a save took `Cmp(other) == 0` for equality, for any type with a marshaler.

**The fix.** `Cmp` is trusted only in `math/big`, and a `big.Float` must also keep its precision and rounding mode. Other types are compared field by field, unless they have `Equal`.

**Test.** `TestBugCmpPassesForEquality`.

**Cost.** A turn that saves a `big.Float` as JSON fails unless it has 64 bits, and the error says to use a `big.Int` or a `big.Rat`. A type with `Cmp` whose fields do not come back exactly needs an `Equal`.
