# actortest's clock passed handlers that fail on a node

`actortest_clock_passes_what_nodes_fail`. Fixed.

**Who found it.** One of our testers.

**How it showed.** One handler used `t.Now()` as a map's key, and another saved it in milliseconds. Both passed their tests, and got 500 from a node.

**The cause.** `actortest`'s clock is in UTC and whole seconds, which any form keeps. A node's is in the local zone, and has nanoseconds.

**The fix.** After a turn has succeeded, `actortest` runs its handler once more with a clock like a node's, and drops the result. If that run fails, so does the turn. To change the world's own clock would have broken every test that expects a time.

**Test.** `TestBugActortestClockPassesWhatNodesFail`.

**Cost.** Handlers run twice in tests, so one that counts its runs in a global variable counts double. A node may run a handler twice too.

**What is left.** A time that one turn saves without loss, and a later one copies into a coarser form, is still the world's.
