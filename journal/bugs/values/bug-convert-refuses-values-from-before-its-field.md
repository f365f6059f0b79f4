# A `Convert` refused values from before its field

**Who found it.** One of our testers.

**How it showed.** Release 2 added `FeeCents`, and release 3 turned that into `Fee`, with a `Convert` that gives it a currency. The items of release 1 got 500, and a `Convert` from their own type stopped the program at start-up.

**The cause.** Such an item fits both forms equally, and they come to different values.

**Tried, and taken out again.** A value whose writer lacked the fields of both forms was read as the earliest. That misread another history with the very same shapes:
a `Convert` folds a flag into a status, and a later release adds a field. The values in between were folded a second time, and open cards were read as closed.
To stamp whether the writer had a `Convert` does not help here, since that may have been forgotten and added later. So no reader can tell, and it refuses.

**Tried again, with the stamps of version 8.** Those list the writer's conversions, so a tie was given to the old form whenever the stamp listed none. That mends this case, and
`TestValueBetweenTwoFormsIsNotTakenForTheEarlier` then fails with a value that is converted twice. No other rule can do better: that test and this bug's store the same bytes, read them
with the same program, and need different answers. Nothing that a writer could stamp differs, since in both it is the same type with no `Convert`.

**The way out.** A `Convert` from the writer's type is now allowed, if both of the other forms have all of its fields. The error says to add it. That works without a stamp too.

**Tests.** `TestConvertFromTheWritersTypeSettlesATie` and `TestValueBetweenTwoFormsIsNotTakenForTheEarlier`. That it takes a declaration stays open: `TestBugConvertRefusesValuesFromBeforeItsField` is expected to fail.

**Cost.** None.
