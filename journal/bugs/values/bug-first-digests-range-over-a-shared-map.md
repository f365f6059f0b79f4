# The first digests ranged over a map that other goroutines write

**Who found it.** A test, written from [the same fault in the second digests](bug-second-digests-range-over-a-shared-map.md).

**How it showed.** A binary state had an unexported field for a table of tariffs, which another goroutine kept up to date under a lock of its own. The process died of a concurrent map iteration.

**The cause.** The digests, the list of occupied fields, the search for raw JSON and the comparison all entered the state's own unexported fields. They learnt that a map was shared only while they ranged over it.

**The fix.** Two copies of the state are first walked side by side (`shared.go`). A map that both have, or that only one has, is no part of the form, and none of those enters it.

**Test.** `TestBugFirstDigestsRangeOverASharedMap`.

**Cost.** A state with an unexported map, or with an interface, is decoded once more at each load. For a map of 1,000 numbers a load took 2.15 ms (2.07 to 2.19) against 2.15 (1.86 to 2.30), in three alternate runs on a busy machine. No format has changed, but an empty shared map no longer has a digest.

[A type with JSON methods](bug-json-state-ranges-over-a-shared-map.md) had the same fault.
