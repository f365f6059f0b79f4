# A `Convert` could not run on a list in a map's order

**Who found it.** One of our testers.

**How it showed.** After a rename with a `Convert`, old items could not be read, nor new ones saved: "its JSON could be that of" either type.

**The cause.** [Every loss in such a list was excused](bug-list-in-map-order-hides-new-field.md), so both types seemed to lose nothing.

**The fix.** That of the other bug.

**Test.** `TestBugListInMapOrderHidesNewField` shows that the wrong type no longer fits.

**Cost.** None.
