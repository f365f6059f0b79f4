# An uncaught `BaseException` put its text into the log

**Found by** an independent tester: `base_exception_logs_its_text`.

**How it showed.** A handler raised `CancelledError`, and a card number from the state was in the log.

**Cause.** Our hook [failed as it read the stack](bug-reading-the-stack-fails-a-turn.md), and then Python prints the whole exception.

**Fix.** That bug's fix. And if a stack cannot be read, the report goes without it. Such an exception also had Python run the script again, from the disk, so the pin now catches it.

**Test.** `TestAnExceptionWhoseStackCannotBeReadIsLoggedWithoutItsText`. A first try raised in a thread, and passed without the fix: there a hook's failure goes to the other hook.

**Cost.** None.
