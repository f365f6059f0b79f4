# An added field stopped the values that were saved beside a `Convert`

**Who found it.** One of our testers.

**How it showed.** Release 2 folded a card's flag into its status, with a `Convert`. Release 3 added a field, and each card of release 2 got 500.

**The cause.** Such a value lacks one field of the old form and one of the new, and so fits both. It looks just like [one from before either](bug-convert-refuses-values-from-before-its-field.md).

**The fix.** From cluster version 8 a stamp lists the forms that its writer converted from. Where readings tie, those give way.
A build of version 7 passes over that part of a stamp.

**Test.** `TestBugAddedFieldStopsValuesBesideAConvert`.

**Cost.** A new part of the stamp: some 5 bytes, and 8 for each conversion, in values that have any.

**What is left.** A value that was saved before version 8, a call's request or result, whose writer knows no conversions, and an old form whose shape has changed since. Those take a `Convert` from the writer's type, as the error says.
