# An interrupted Python send made later ones hang

`interrupted_python_send_hangs`. It broke P78.

**Who found it.** One of our testers.

**How it showed.** A signal's handler raised during a send, as for a soft time limit, and the program went on. After some dozens of those, a send hung past its time-out, for good. Every earlier release has it.

**The cause.** Such an exception comes at any call. We raised one at each of a send's 213 calls in turn. At six, a `Condition` was left with its lock held, since it takes that in Python code. At twelve, a batch was left with nobody to post it. At two, the actor's line stayed taken.

**The fix.** The batcher enters its bare lock, and senders wait on a queue, which is written in C. A batch whose first sender is interrupted is disbanded. A line is left again if leaving it was interrupted. The tester's script then passed 6,233 signals.

**Test.** `test_a_send_that_is_interrupted_anywhere_stops_no_later_one`.

**Cost.** None that we know of. It was not measured.

**Limits.** The test has one sender, and one interruption in each send. Python has no way to put off a second that comes during the tidying after the first.
