# A decimal loses its last zeros

`decimal_loses_its_last_zeros`.

**Who found it.** A review of the promises.

**How it showed.** P132 allows three differences between a saved value and what comes back. A decimal whose text trims zeros has a fourth: 1.50 comes back as 1.5. The amount is the same, and its number of places is not.

**The cause.** Such a type is stored by its text, and checked by its own `Equal`.

**What was tried.** [Comparing it field by field](bug-cmp-passes-for-equality.md) fails every turn that saves 1.50. P132 was then reworded to allow the difference, which is no fix; it has its words back.

**What is fixed.** If a number's text gives it another binary form than it had, that form is stored after the text, as white space, which earlier releases pass over.
A reader takes it only if its type has the same name, and the result equals what the text gives. So the amount never depends on it. The test is `TestDecimalWithABinaryFormKeepsItsPlaces`.
That costs two binary marshalings at each save of such a number, and some 45 bytes if it ends in a zero. A node of cluster version 11 still trims what it saves.

**What was left.** A decimal that has no binary methods, or lies within another type that is stored by its methods. Only its unexported fields could say its places, and nothing says which of those is the exponent, or that they hold no secret.

**Ended** for a decimal by itself: [the Go fields that differ are stored](../../decisions/334-storing-what-does-not-come-back.md), as `TestDecimalKeepsItsLastZeros` shows.
One within methods is `decimal_within_methods_loses_its_zeros`, whose test `TestBugDecimalWithinMethodsLosesItsZeros` shows that both values are stored alike.

**Since then** [its proof was checked](../../decisions/356-twelve-proofs-checked.md), and stands. It is a limit of the fault model.
