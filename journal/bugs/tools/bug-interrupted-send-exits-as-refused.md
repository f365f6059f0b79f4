# An interrupted `send` exited as if refused

`interrupted_send_exits_as_refused`.

**Who found it.** One of our testers.

**How it showed.** After SIGTERM or Ctrl-C, `keelhaul send` exited 1, "the cluster said no", and the payment was applied.

**The cause.** The exit code went by the last error, and not by the doubt. So it was also 1 for a rejection after a lost attempt, and for an answer that could not be printed.

**The fix.** All three exit 3, and name the id to repeat the command with. Any other command that is interrupted exits 3 too.

**Test.** `TestSendExitsAsRefusedOnlyIfNotApplied`.

**Cost.** None.
