# A large state with a member from the clock stopped later

**Who found it.** One of our testers.

**How it showed.** 25,000 lines were saved in 0.9 s. Once they fell due, each read took over 2 s.

**The cause.** Each element was probed afresh. A save has a budget for that, and a read had none.

**The fix.** Once some hundreds of elements have been probed, the verdicts on a type's members stand for the rest of that value. One value of over 256 KiB that decodes itself is probed in samples. A mark or a field that says that a member is kept still comes first. Reading such a state now takes about as long as saving it, some ten times `json.Unmarshal`.

**Test.** `TestBugLargeStateWithClockMemberStopsLater`.

**Cost.** In so long a list, a member that is derived in the first elements, and holds a lenient enum in a later one of another kind, is seen only if its writer marked it. That widens [an open bug](../values/bug-lenient-enum-passes-for-derived.md) a little.
