# An uncaught `BaseException` put its text into the log

**Found by** an independent tester: `base_exception_logs_its_text`.

**How it showed.** A handler raised `CancelledError`, and a card number from the state was in the log.

**Cause.** Our hook [failed as it read the stack](bug-reading-the-stack-fails-a-turn.md), and then Python prints the whole exception.

**Fix.** That bug's fix. And if a stack cannot be read, the report goes without it.

**Test.** `TestAnUncaughtExceptionInPythonIsLoggedWithoutItsText`, whose worker also raises in a module with a broken loader.

**Cost.** None.
