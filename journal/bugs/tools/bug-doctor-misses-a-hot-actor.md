# The doctor missed a hot actor

`doctor_misses_a_hot_actor`. Fixed.

**Who found it.** An independent tester.

**How it showed.** It said "Nothing is wrong" while three sends in four got 429.

**Cause.** It looked only at nodes' shortages, and one actor's full mailbox is none.

**Fix.** The finding `shedding` is given when over 5% of sends get 429 and no node is overloaded. It names the busiest actor.

**Test.** `TestEachAilmentHasItsFindingAndNoOther`.

**Cost.** None.
