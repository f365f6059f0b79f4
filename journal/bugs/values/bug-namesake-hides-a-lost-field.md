# A field of the same name hides one that a binary state has lost

`namesake_hides_a_lost_field`. **Open,** in part.

**Who found it.** A test, written to attack the fixes for [interfaces](bug-gob-interface-hides-a-lost-amount.md) and for [keys](bug-old-host-merges-keys-of-a-gob-map.md).

**How it shows.** One type of entry gains an amount, under a name that another type in the same list has. An old host saves the state without it. So it does with a key's field that the map's elements have too, if the form is no plain gob.

**The cause.** Such fields have no digests. The stamp lists them by their names and places, and those are the same for both.

**What was tried.** A reader with an interface was to have a field in its own gob for each stored value. That refused a field which was kept as `actor.Dropped`, the documented way to remove one.
It also took every load of 450 KB from 0.13-0.17 s to 0.20-0.24, and cannot see into a compressed form. It was not kept.

**The fix.** From cluster version 10 the stamp lists, by the name of their type, the exported fields that have a value in an interface or a key (`binary_held.go`).
A reader whose type of that name lacks one waits, unless it writes the form as it was. To count the values of each field instead would need no names, but would stop an unchanged program whose unmarshaler prunes by the clock.

**Cost.** Eight bytes for each such field, and one more walk at each save and load, only if the state has a field without a digest. A gob of 100 entries loads in 1.1 ms, where it took 0.7, and saves in 4.8, where it took 4.2.

**What is left.** A type that is renamed or moved in the same release, and a state from before version 10.

**The way out.** Give the field a name of its own.

**Tests.** `TestBugNamesakeHidesAFieldOfAHeldType` fails without the fix. The two whose types have other names were [closed later](bug-old-value-is-misread.md).
