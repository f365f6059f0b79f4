# A parked crash was taken for the cause of another handler's late panic

`parked_crash_explains_away_a_late_panic`.

**Who found it.** One of our testers.

**How it showed.** One handler had timers parked for a crash, and another left a timer that panicked. Each of its messages killed a node, without end: up to 58 deaths in 70 s.

**The cause.** Each death moves shards, so the parked timers were retried, and their proof got a new date. A proof explains any earlier death that lists its code, and [deaths now list all code that has ever returned](bug-late-panic-beside-busy-handlers-kills-for-ever.md).

**The fix.** Such an entry is explained by no proof. And the retry of a known crasher renews its proof only every half hour. The two scripts now give 2 and 7 deaths, and then none.

**Test.** `TestBugParkedCrashExplainsAwayALatePanic` and `TestProofExplainsNoDeathThatItsCodeOnlyPreceded`.

**Cost.** None known. A renewal can still explain the deaths before it away, twice an hour.
