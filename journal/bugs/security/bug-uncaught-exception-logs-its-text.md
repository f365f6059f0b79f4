# An uncaught exception in a worker put its text into the log

`uncaught_exception_logs_its_text`

**Who found it.** A review, in looking for other kinds of report than Go's.

**How it showed.** A provider in TypeScript left a rejected promise, whose message was a card's number. Node.js printed it to the node's log. Python prints such a text for a thread or an event loop's callback.

**The cause.** A worker shares its node's standard error, and the libraries hid only the exceptions that they caught themselves.

**The fix.** From `serve` on, both report an uncaught exception by its class and its stack. A hook that the program has set stays. An error at the program's start is still printed whole.

**Test.** `TestAnUncaughtExceptionInPythonIsLoggedWithoutItsText` and `TestAnUncaughtErrorInTypeScriptIsLoggedWithoutItsMessage`.

**Cost.** To see such a text, a program must set a hook of its own.
