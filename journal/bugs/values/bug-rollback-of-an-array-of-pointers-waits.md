# The rollback of an array of pointers waits

`rollback_of_an_array_of_pointers_waits`. It is open, as part of `sound_changes_are_newly_refused`.

**Who found it.** One of our testers.

**How it shows.** A release turns an `int` into a `*int` within an array that is tagged `omitzero`, and is all zero. The actor takes a turn, the release is rolled back, and the actor gets 503. Nothing is lost.

**The cause.** It is the cost of [no longer reading such nils as zeros](bug-omitted-array-of-nils-is-read-as-zeros.md), which was a wrong answer. The stamp's list of nils that were once zeros does not reach into an omitted array.

**The attempt.** We had that list enter an omitted array of structs. That mended a field of those, but not an element that is itself the pointer, which has no place in the list.
It was not kept: it mends half, and a mistake in that list reads a nil as zero.

**Test.** `TestBugRollbackOfAnArrayOfPointersWaits`, which is expected to fail.
