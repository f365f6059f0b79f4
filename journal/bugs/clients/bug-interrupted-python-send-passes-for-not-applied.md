# An interrupted Python send passed for not applied

`interrupted_python_send_passes_for_not_applied`. Earlier releases have it too.

**Who found it.** One of our testers, who attacked [the fix for interrupted sends](bug-interrupted-python-send-hangs.md).

**How it showed.** A signal's handler raised an `Exception` while the acknowledgement was being decoded. The caller got that, which means "not applied", and not `Unknown`. And an exception that was kept could keep the actor's line taken, or another thread's send waiting until its time-out.

**The cause.** The decoding lay outside the `try` that turns errors into `Unknown`. The line was held by a context manager, which an exception can leave before its exit has begun.

**The fix.** The decoding is inside. The line is held by a plain `try`. A batch's senders are woken wherever its first is interrupted. The tester's script then had no such answer in 8,203 sends.

**Test.** `test_a_send_that_is_interrupted_anywhere_stops_no_later_one`, which now keeps each exception and checks what it says.

**Cost.** None.

**Limits.** An exception can still come just after `send` has returned, in the caller's own code. No library can prevent that.
