# A turn with many timers overran

`many_timers_in_a_turn_overrun`

**Who found it.** One of our testers.

**How it showed.** A turn that cancelled 30,000 timers, which is within the limits, got 500 at every try.

**The cause.** Each call searched all of the turn's timers for its name.

**The fix.** A map has their places.

**Test.** `TestBugATimerIsFoundWithoutASearch`.

**Cost.** A small map in each turn that sets a timer.
