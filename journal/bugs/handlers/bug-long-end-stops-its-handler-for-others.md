# A long `End` stopped its handler for other actors

**Who found it.** One of our testers, in an attack on [the judging of all items](../values/bug-end-deletes-unjudged-items.md).

**How it showed.** After a restart, four actors with 100,000 items each were ended. The same message to an empty actor took 38 s.

**The cause.** Runs wait for a handler's first one to end, since nothing is known of its memory before. That relied on the time limit, which `End` now renews.

**The fix.** They wait for one time limit at most, and then go on as if the first had overrun.

**Test.** `TestBugLongEndStopsItsHandler`.

**Cost.** None beyond that of an overrun: the next runs begin without a forecast.
