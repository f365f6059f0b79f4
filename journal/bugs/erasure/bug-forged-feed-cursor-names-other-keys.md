# A forged cursor of the feed named keys beyond its token's prefix

`forged_feed_cursor_names_other_keys`.

**Who found it.** An independent tester.

**How it showed.** A cursor for a copy of the "type" `order/seized` got an error that named `order/seized/MAEU4711`.

**The cause.** With a cursor, nothing checked the types' names. The host joins type and prefix, so the rest became the start of a key.

**The fix.** `feed.Parse`, which every request passes, refuses a type with a slash.

**Test.** `TestTypeCannotCarryTheStartOfAKey`.

**Cost.** None.
