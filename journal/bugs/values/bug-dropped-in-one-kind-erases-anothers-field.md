# A field that one kind had dropped erased another kind's

`dropped_in_one_kind_erases_anothers_field`. It was in no release.

**Who found it.** One of our testers.

**How it showed.** One kind of a JSON union had an `actor.Dropped` "tax". A release added "tax" to another kind, which had JSON methods. An old host took a turn, and that tax was gone.

**The cause.** An attempt to let [a union's kinds](bug-json-union-escapes-its-stamp.md) drop a field excused a lost member unless some other struct might have written it.
It missed structs whose methods write other names, kinds with a lock, and the envelope.

**The fix.** The attempt is undone.

**Test.** `TestBugDroppedInOneKindErasesAnothersField`.

**Cost.** `actor.Dropped` in a kind gets 503, as in earlier releases.
