# Raw JSON behind a lock comes back in another spelling

`lock_respells_raw_json`. **Open.** It breaks P67 and P132. Earlier releases have it too.

**Who found it.** The generator of pairs, once we [gave its structs a mutex](bug-lock-hides-a-nil.md#the-generator). We then showed it on three nodes.

**How it shows.** A stored value points to a struct that has a lock and a `json.RawMessage`. That comes back compacted, with `<`, `>` and `&` escaped, so a signature over its bytes no longer holds. Its meaning as JSON is kept.
If it is nil and is written as null, the save is refused.

**The cause.** The search for originals is over the handler's own value, and stops at such a pointer, since other goroutines may use what it leads to.

**The attempt.** We had the search follow the pointer. The test then passed, but it broke two things. A save ranged over a table that an unmarshaler had attached behind the lock, which can end the process.
And an unchanged program could no longer read a value from before the change, whose two spellings of one JSON were told apart by their places, while a third behind the lock had none.
So it needs a new cluster version as well, and was not kept.

**Test.** `TestBugLockRespellsRawJSON`, which is expected to fail.

**The way out.** Keep the bytes in a `[]byte`, hold the struct by value, or leave the lock out.
