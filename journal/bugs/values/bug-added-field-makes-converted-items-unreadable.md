# Adding a field beside a kept `Convert` made items unreadable

**Who found it.** One of our testers.

**How it showed.** `Phone` had become `Phones`. A later release added `Note`, and could not read `{"Phones":null}`.

**The cause.** The present type lacked a member for `Note`, and the old one a field for `Phones`. The two counted alike, so either might have written the value.

**The fix.** They are not alike. Any added field leaves the first kind of gap, but no type can have written a member that it lacks. Such a type now loses to one that has them all.

**Test.** `TestBugAddedFieldMakesConvertedItemsUnreadable`.

**Cost.** None.
