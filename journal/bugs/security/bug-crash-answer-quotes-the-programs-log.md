# A sender was told the last line of the program's log

`crash_answer_quotes_the_programs_log`

**Who found it.** An independent tester.

**How it showed.** A handler called `os.Exit` in a worker. The 500 quoted a line that `Setup` had logged, with a database's password.

**The cause.** A crash's text had the last line that the worker had ever printed. By reading, so had the 503 for a worker that could not start, and the log then got the value of a panic in `Setup`.

**The fix.** A crash's text quotes only Go's line for a panic, and only readers get that. The last line stays with the parked message. A worker that fails with no call in it is described without either.

**Test.** `TestAChildsLogAndItsCrashesStayApart`, and `TestAChildThatEndsByItselfConvictsNoCall`, which had asked for the line.

**Cost.** The words of a `log.Fatal` are in the log and the parked message, and no longer in a client's answer.
