# After one call with a large sequel, an actor's next calls left a few at a time

`one_large_sequel_slows_later_calls`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Twenty calls of 8 s took 32 s. It was never released.

**The cause.** One figure stood both for what an attempt holds in memory and for what it writes, and the sequel was added for the latter.

**The fix.** They are two figures.

**Test.** `TestALargeSequelSlowsNoLaterCall`.

**Cost.** None.
