# A rollback turned a new field's -0 into 0

`rollback_turns_minus_zero_into_zero`

**Who found it.** An independent tester.

**How it showed.** A release added a float, which got -0. The earlier release took a turn, and the field was then 0.

**The cause.** A reader passes over a field that it lacks if that is zero, and asked by `== 0`.

**The fix.** That one question now looks at the sign. Digests and omitted fields keep their rule, since stored receipts depend on it. A change between `float32` and `float64` lost the sign too, and keeps it now.

**What is left.** A float that is retyped as an integer reads -0 as 0.

**Test.** `TestAZeroKeepsItsSign`. The generated pairs in Python and TypeScript no longer excuse it.

**Cost.** Such an actor waits after a rollback, like any other with a new field set.
