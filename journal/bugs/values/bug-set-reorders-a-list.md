# A set that is written in any order reorders another release's list

**Open,** as a case of [`marshaler_changes_a_meaning_unseen`](bug-marshaler-changes-a-meaning-unseen.md).

**Who found it.** One of our testers.

**How it shows.** One release has a set, whose marshaler ranges over a map. The next has a slice there, whose order counts. An old host takes a turn, and saves the list in another order.

**The cause.** A type that writes its elements in any order is held only to writing all of them. One that sorts them is refused, unless they were sorted.

**What was tried.** A reader with methods and a map was made to wait if its writer had a plain list. That mends the case. But it stops every actor of a release that goes the other way, from a slice to a set, which is sound and works today.
It would also stop the actors that have slept since such a release, at an upgrade of Keelhaul. The stored bytes, the stamp and the reader are the same in both, since no stamp says which release is the later. It was not kept.

**The way out.** Sort a set in its marshaler, or give the list a new name.

**Test.** `TestBugSetReordersAList` is expected to fail.
