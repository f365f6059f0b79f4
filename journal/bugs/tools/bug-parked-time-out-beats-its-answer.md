# In actortest a parked time-out took the place of its answer

`parked_time_out_beats_its_answer`.

**Who found it.** One of our testers.

**How it showed.** A sequel failed on its time-out, and then on the late answer. After a fix, `actortest` gave it the time-out, where a node gives it the answer.

**The cause.** The time-out was called off only if it was still waiting.

**The fix.** It is called off if it is parked too.

**Test.** `TestBugParkedTimeOutBeatsItsAnswer`.

**Cost.** None.
