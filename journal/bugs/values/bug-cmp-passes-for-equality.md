# A method `Cmp` passed for equality

**Who found it.** The outside tester, as finding 7. It was reproduced at 379c13b, on real processes.

**How it showed.** A bid whose marshaler left out the bidder was acknowledged. So was a `big.Float` of 256 bits, which came back with 64 and rounded later deposits away.

**The cause.** The check at a save took `Cmp(other) == 0` for equality, for any type with a marshaler.

**The fix.** `Cmp` is trusted only in `math/big`, and a `big.Float` must also keep its precision and rounding mode. Other types are compared field by field, unless they have `Equal`.

**Test.** `TestBugCmpPassesForEquality`.

**Cost.** A turn that saves a `big.Float` as JSON fails if it has over 64 bits ([fewer are kept](bug-runtime-upgrade-stops-a-working-program.md)), and the error says to use a `big.Int` or a `big.Rat`. A type with `Cmp` whose fields do not come back exactly needs an `Equal`.

**What `Equal` may hide.** A decimal whose marshaler trims zeros, and whose `Equal` compares amounts, saves 1.50 and reads 1.5. We tried comparing such types field by field: every turn that saves 1.50 then fails, and so would a type that uses `Equal` to leave out a cache, as the documents advise.
A type's own `Equal` is therefore still what "the same" means. If the scale matters, keep it in a field of its own.
