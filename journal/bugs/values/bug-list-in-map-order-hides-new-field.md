# A list in a map's order hid a new field

**Who found it.** One of our testers.

**How it showed.** A map wrote itself as a list, unsorted. An old host erased a field that had been added to its values.

**The cause.** [Any list that varied was excused whole](bug-clock-member-hides-list-field.md).

**The fix.** Its elements are paired with the stored ones by the values that both lists have, and compared pair by pair.

**Test.** `TestBugListInMapOrderHidesNewField`.

**Cost.** As there.

**Attacked.** The first pairing went by single values, so an age from the clock that moved from one element to the next mismatched them, and a sound actor stopped. It now goes by whole members (`TestListInMapOrderWithClockMembersStopsNoActor`).
