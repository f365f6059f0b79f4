# A lock hides an omitted nil

`lock_hides_a_nil`. **Open,** as a case of `marshaler_changes_a_meaning_unseen`. Earlier releases have it too.

**Who found it.** One of our testers.

**How it showed.** A state pointed to a struct with a mutex, whose JSON methods wrote its lines under another name, or as a bare list. A release took the pointer off a line's `*int`, and read an omitted nil as 0. Without the mutex it waited.

**The cause.** Where methods choose the names, only the stamp's list of unset fields shows a nil. The walk that makes that list stopped at any pointer to a struct with a lock, since other goroutines may use what that leads to.

**The first attempt.** That walk is over a fresh reading, and a pointer in it that lies beneath no methods was made by `encoding/json`. So the walk followed such a pointer, as did the reader's search for a retyped string. That mended the case, but
[sound programs that had not changed then died, or took half a second for each turn](bug-save-enters-a-table-behind-a-lock.md). It was undone.

## The generator

Its structs have no locks, so for one run we gave a mutex to each that has JSON methods, and played the seeds 410,000 to 412,999. Before that attempt 26 pairs lost a value, and with its first half 25. In both runs the same four had a save refused.
One of the 25 had a retyped string, which the second half mended, and one a nil within another type's methods. The other 23, and the four, are [raw JSON](bug-lock-respells-raw-json.md).

## What is left

**Open.** `TestBugLockHidesWhatIsOmitted` is expected to fail.

- An omitted nil and a retyped string are missed behind such a pointer.
- The lists of omitted enums and of a union's kinds are made from the handler's own value, and stop at any such pointer. So a renumbered enum is misread there.

**The second attempt.** We had every walk follow such a pointer, unless two readings were seen to share a map behind it. The test then passed. But an unmarshaler may attach a table with a lock and no map.
With a goroutine that replaced a slice in one, under its lock, a save panicked within 10 ms. That program is sound and needs no deploy, so the attempt was not kept.

**The way out.** Leave the lock out: an actor's turns run one at a time.
