# An interrupted Python send woke no successor

`interrupted_python_send_wakes_no_successor`. It broke P78. Earlier releases have it too.

**Who found it.** One of our testers, who attacked [the last fix](bug-interrupted-python-send-passes-for-not-applied.md).

**How it showed.** A signal's handler raised as a send left its actor's line. The other threads' sends to that actor waited out their time-outs.

**The cause.** The send had left the queue and not yet woken the next. Its second try found itself gone, and returned.

**The fix.** That try wakes the next too.

**Test.** `test_a_send_that_is_interrupted_as_it_leaves_wakes_the_next`.

**Cost.** None.
