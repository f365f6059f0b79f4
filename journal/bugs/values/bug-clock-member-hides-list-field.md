# One member from the clock excused every loss in its list

**Who found it.** The outside tester, as finding 6. It was reproduced at 379c13b, on real processes.

**How it showed.** A state's marshaler showed each fee in a list with its age. An old host erased a field that the new release had added to the fees.

**The cause.** Whatever a marshaler was seen to write in two ways was excused, and with it the whole of the outermost list around it, in case elements had changed places.

**The fix.** The two reasons are now kept apart, in `variation.go`. A member that varies excuses itself, in every element, and nothing else. A list whose order varies is put back in the stored order, and then compared like any other.

**Test.** `TestBugClockMemberHidesListField`.

**Cost.** Sorting such a list out takes time linear in its size, and only where the JSON is not written again as it was read.
