# A constant graph hid the nils that came after it

`constant_graph_hides_later_nils`. It broke P68 and P128.

**Who found it.** One of our testers, as the older half of [a bug behind a lock](bug-save-enters-a-table-behind-a-lock.md). We then showed it on three nodes, with no lock.

**How it showed.** An unmarshaler turned a code into a pointer to one of twelve constant ports, which pointed to each other. Each turn took about a second. A release took the pointer off a later field, and "no limit" was read as 0.

**The cause.** The walk that lists unset fields ended cycles, but took every path through the graph. When its budget was gone it returned what it had, as if the rest had no nils.

**The fix.** The walks for nils, omitted enums, a union's kinds and retyped strings follow each pointer once (`survey`). A walk also notes that it was cut, by its budget or by its depth.
The stamp then lists every field that may be unset, and every enum that may be omitted. No nil passes for a former zero, and a retyped string is refused. Those turns now take 4 to 9 ms, and that release waits.

**Test.** `TestBugConstantGraphHidesLaterNils`, `TestBugConstantGraphHidesALaterRetype` and `TestWalkThatIsCutListsEveryFieldThatMayBeUnset`.
On three nodes, such states that e3d55416 and e99b7de had saved were still read, also after a field was added.

**Cost.** One entry in a map for each pointer that is followed beneath JSON methods, not measured. If a table is so large or deep that a walk is still cut, a release that takes off a pointer waits though no nil is stored. No format has changed.
A value that was saved before keeps its short list until it is saved again.

**What is left.** The walk should not enter the table at all. [That is open](bug-table-without-a-map-is-walked.md), with the walks that still take every path.
