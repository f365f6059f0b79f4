# A slow "not yet" was never heard

**Found by** an independent tester: `slow_not_yet_stops_a_source`.

**How it showed.** A handler said `NotYet` after 1.5 s. The connector and `import` hung on its message, and on all later ones of that actor.

**Cause.** Each attempt ran out of time first. A late failure was kept for the next attempt, and a late `NotYet` was not.

**Fix.** It is kept too. It is told only if its own attempt had run out of time, or the next says that it is in doubt: a caller who has heard it may have sent what it waits for.

**Test.** `TestCasesOfDoubt`, on all three clients: 'a slow "not yet" is heard, and is not told again'.

**Cost.** None.
