# Send went on waiting for its input after a signal

`send_waits_for_input_after_a_signal`

**Who found it.** One of our testers, in an attack on [an earlier fix](bug-send-dies-of-a-closed-pipe.md).

**How it showed.** `keelhaul send ... -` did not end on a first SIGHUP while it waited for standard input.

**The cause.** A first signal only ends the command's context, and that read did not look at it.

**The fix.** The command stops waiting when its context ends, and exits 3. Nothing has been sent by then.

**Test.** `TestBugSendWaitsForInputAfterASignal`.

**Cost.** None.
