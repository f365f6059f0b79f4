# The checks of a JSON value range over a map that other goroutines write

`json_state_ranges_over_a_shared_map`. **Open.**

**Who found it.** One of our testers, from [the same fault in binary states](bug-first-digests-range-over-a-shared-map.md).

**How it shows.** A type with JSON methods has an unexported field for a package's table, which its unmarshaler attaches and a goroutine updates under a lock. The node dies of a concurrent map iteration.

**The cause.** The marks of strings, and several parts of the stamp, walk unexported maps, since those may hold the value. They have only one copy of it, and so cannot tell a shared map from its own.

**What was done.** The walk that version 9 adds enters no unexported map. For the others each load would have to decode such a value twice, as it does a binary state. That has not been built.

**The way out.** Use the table where it is, or keep it behind a pointer to a struct with its lock.

**Test.** `TestBugJSONStateRangesOverASharedMap` is expected to fail.
