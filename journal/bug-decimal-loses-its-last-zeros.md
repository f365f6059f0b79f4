# A decimal loses its last zeros

`decimal_loses_its_last_zeros`. Open.

**Who found it.** A review of the promises.

**How it showed.** P132 allows three differences between a saved value and what comes back. A decimal whose text trims zeros has a fourth: 1.50 comes back as 1.5. The amount is the same, and its number of places is not.

**The cause.** Such a type is stored by its text, and checked by its own `Equal`.

**What was tried.** [Comparing it field by field](bug-cmp-passes-for-equality.md) fails every turn that saves 1.50. P132 was then reworded to allow the difference, which is no fix; it has its words back. Storing such a type by its binary methods, where it has them, is untried.

**Test.** `TestBugDecimalLosesItsLastZeros`, which is expected to fail.
