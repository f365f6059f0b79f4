# A field of the same name hides one that a binary state has lost

`namesake_hides_a_lost_field`. **Open.**

**Who found it.** A test, written to attack the fixes for [interfaces](bug-gob-interface-hides-a-lost-amount.md) and for [keys](bug-old-host-merges-keys-of-a-gob-map.md).

**How it shows.** One type of entry gains an amount, under a name that another type in the same list has. An old host saves the state without it. So it does with a key's field that the map's elements have too, if the form is no plain gob.

**The cause.** Such fields have no digests. The stamp lists them by their names and places, and those are the same for both.

**What was tried.** A reader with an interface was to have a field in its own gob for each stored value. That refused a field which was kept as `actor.Dropped`, the documented way to remove one.
It also took every load of 450 KB from 0.13-0.17 s to 0.20-0.24, and cannot see into a compressed form. It was not kept. A stamp that tells the types apart would need a new format, and has not been built.

**The way out.** Give the field a name of its own.

**Test.** The two in `bug_namesake_hides_a_lost_field_test.go` are expected to fail.
