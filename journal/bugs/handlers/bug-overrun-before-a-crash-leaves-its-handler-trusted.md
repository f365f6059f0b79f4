# A message that overran before it crashed left its handler trusted

`overrun_before_a_crash_leaves_its_handler_trusted`. Fixed.

**Who found it.** A test.

**How it showed.** On overloaded cores, `TestRealFatalMessageUnderLoadGets500AndLeavesNoChild/overflow/5` counted four deaths.

**The cause.** The first message took over 2 s to overflow its stack, and so got its 500 before its node died. It never came again, and no sandbox proved anything. One death did not make the handler a suspect, although Go's report named it. So the second message took three nodes of its own.

**The fix.** One crash that Go's report traces to some code has all its calls rehearsed for 3 minutes, or until a deploy. Code that only ran beside it stays trusted.

**Test.** `TestOneCrashInAHandlerMakesItsNextMessageASuspect`. The real test is unchanged. With four or five copies on four cores, and random pauses, it failed in 4 of 40 runs before, and in 0 of 30 after.

**Cost.** That handler is slower for those minutes.

**What is left.** The promised bound is for each message. Two can still take more together, if the second kills a majority before the first has killed at all, or if the first leaves no report.
