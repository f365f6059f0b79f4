# The checks of a JSON value ranged over a map that other goroutines write

**Who found it.** One of our testers, from [the same fault in binary states](bug-first-digests-range-over-a-shared-map.md).

**How it showed.** A type with JSON methods had an unexported field for a package's table, which its unmarshaler attached and a goroutine updated under a lock. The node died of a concurrent map iteration. The release of version 6 does so too.

**The cause.** The marks of strings, five parts of the stamp, the probes and the count of a body's digits all entered such maps, since those may hold the value. They had only one copy of it, and so could not tell a shared map from its own.
A binary state's exported field was taken to be safe, though a `MarshalJSON` may leave it out.

**The fix.** Such a value is read twice, as a binary state is, and none of those enters what the two readings share (`shared.go`).

**Test.** `TestBugJSONStateRangesOverASharedMap` and `TestNoWalkEntersASharedMap`.

**Cost.** One more decoding at each load, save and body, if a type with an unmarshaler has a map or an interface within it. For 800 KB in an unexported map a load took 84 to 99 ms against 74 to 97, and a save 237 to 257 against 247 to 302, in four runs each. No format has changed.

## What is left

`copy_is_compared_with_a_shared_map`. **Open.** A save compares the handler's value with what is read back. If one has the table and the other a map of the same size, it reads both.
To pass over them would lose a handler's change to its copy in silence. To refuse them would stop every program that copies a table which nobody writes. Only the entries tell the two apart, and Go has no safe way to read those without the lock.
`TestBugCopyIsComparedWithASharedMap` is expected to fail.

Two narrower ways remain. A probe that takes a member away may get a table in place of the value's own map, and compare those. And a body's table is not found if its type refuses the body once its vast exponents are made small. `TestBugProbeMeetsASharedMap` and `TestBugBodyWithAnExponentEntersASharedMap` are expected to fail.
