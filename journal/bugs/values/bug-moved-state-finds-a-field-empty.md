# A state that had moved to another package found a field empty

**Who found it.** A test: [the generator of pairs](../../decisions/pairs-of-releases.md), with seed 1013882.

**How it showed.** A release moved a binary state into the package of one of its structs, and appended a field. A state whose struct held only an empty list was refused, as if that were renamed.

**The cause.** The writer could not see into the struct, and noted that it held something. The reader could, and found only zeros.

**The fix.** For that check the reader also looks at each struct as a state of another package would.

**Test.** `TestBugMovedStateFindsAFieldEmpty`.

**Cost.** None.
