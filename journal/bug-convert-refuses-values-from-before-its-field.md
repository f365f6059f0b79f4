# A `Convert` refused values from before its field

**Who found it.** One of our testers.

**How it showed.** Release 2 added `FeeCents`, and release 3 turned that into `Fee`, with a `Convert` that gives it a currency. The items of release 1 got 500, and a `Convert` from their own type stopped the program at start-up.

**The cause.** Such an item fits both forms equally, and they come to different values.

**The fix.** If the stamp shows that each of the forms has a field which the writer had not, the value is older than all of them. It is read as the earliest, as that release would have read it.
Without a stamp that is not known, since the new field may once have been omitted. So a `Convert` from the first type is now allowed before one from the second, and the error says to add it.

**Test.** `TestBugConvertRefusesValuesFromBeforeItsField`.

**Cost.** None.
