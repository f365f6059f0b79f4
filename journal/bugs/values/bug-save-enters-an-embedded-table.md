# A save entered an embedded table

`save_enters_an_embedded_table`. It broke P85. A part is open, as a case of `copy_is_compared_with_a_shared_map`.

**Who found it.** One of our testers, as the older half of [a bug behind a lock](bug-save-enters-a-table-behind-a-lock.md).

**How it showed.** A struct with JSON methods embedded a pointer to the package's tariff, whose map a goroutine wrote under its lock. A node died of a concurrent map iteration after some 40 turns.

**The cause.** A shape has the fields of an embedded struct, and no part for the pointer. So the walk never asked whether two readings share that.

**The fix.** It asks so of each embedded pointer on the way to a field (`isEmbeddedInShared`). The same program then served 2,715 turns.

**Test.** `TestBugSaveEntersAnEmbeddedTable`.

**Cost.** One more look for each field that is embedded through a pointer, not measured. No format has changed.

## What is left

**Open.** The unmarshaler may make a new struct with a lock for each reading, embed that, and put the package's map in it. The search for shared maps stops at the lock, and the walk does not.
`TestBugSaveEntersAMapInAnEmbeddedLock` is expected to fail. We did not show it on real nodes.

**The attempt.** We had the walk stop at any embedded pointer to a struct with a lock. The test then passed. But where such a struct held the stored lines, an omitted nil was read as zero, which is refused today. So it was not kept.
We did not try to let the search pass the lock, since the digests of binary states depend on what it finds.

**The way out.** Embed the package's own struct, or give the field a name.
