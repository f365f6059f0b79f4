# A crash that no call repeated started a sandbox for each handler

`stray_crash_starts_a_sandbox_for_each`. Fixed. The README had it as suspected.

**Who found it.** One of our testers, by reading.

**How it showed.** In a test, 40 handlers shared a sandbox, and one left a goroutine behind that crashed it. A second later there were 40 children. Each repeats the program's set-up, so enough of them would use up the machine's memory.

**The cause.** Such a crash names its culprit only if that was alone in the sandbox, so every piece of code that had run there got one of its own.

**The fix.** They are divided among at most eight (`internal/quarantine/groups.go`). A crash in a group divides that group again, among the four oldest sandboxes, whose code goes back to the shared one.

**Test.** `TestBugStrayCrashStartsASandboxForEach`, with one, two and three culprits. It was not tried on real processes.

**Cost.** None for up to eight suspect handlers, the first time. Up to 32 take one more crash of a sandbox to name the culprit, and each fourfold beyond that another. Meanwhile it may end the node, which then begins the search anew.
In a simulated cluster with 21 busy handlers, one of which crashes when two calls meet, there were 2 or 5 deaths in a run, both before and after.
