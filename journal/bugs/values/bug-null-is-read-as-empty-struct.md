# A nil pointer was read as an empty struct

**Who found it.** A test: the [generated pairs of releases](../../decisions/pairs-of-releases.md), with seeds 32302 and 36317.

**How it showed.** `*Limits` became `Limits`, which has JSON methods and omits all its zeros. A stored `null` was read as the zero struct, with no error.

**The cause.** A type with methods must write again what it has read, and `{}` passes for `null` there, since an empty map may come back as nil.

**The fix.** If the stamp says that the `null` was a pointer's, a struct that cannot write `null` waits.
Seed 171936 later showed the same for a plain struct that lies in one which has just gained methods, so the rule holds there too.

**Test.** `TestBugNullIsReadAsEmptyStruct`, and the other in its file.

**Cost.** None.

**What is left.** A value [without a stamp](bug-unstamped-value-is-misread.md).
