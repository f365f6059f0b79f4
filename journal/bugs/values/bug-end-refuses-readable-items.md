# `End` refused a large collection whose items could all be read

**Who found it.** One of our testers.

**How it showed.** After an allowed change to a collection's values, `End` got 503 for ever on an actor with over 1,000 items. That was new with [stamps](../../decisions/stamps-on-stored-values.md).

**The cause.** Beyond that many it went by the shapes that the items had ever had, and refused on a doubt. No shape was forgotten while an item was left, and a shape cannot say whether an omitted field ever had a value.

**The fix.** The length counts the items of each shape, and forgets one at 0. A doubt is now a reason to read the items of that shape, all of them, and only an item that does not fit refuses.

**Test.** `TestBugEndRefusesReadableItems`.

**Cost.** While a collection has items of a doubted shape, `End` reads them within the handler's time limit. If there are too many for that, delete them over several turns first.
