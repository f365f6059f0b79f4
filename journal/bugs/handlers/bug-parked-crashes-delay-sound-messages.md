# Retries of parked crashes delayed sound messages

`parked_crashes_delay_sound_messages`. Earlier releases have it too.

**Who found it.** One of our testers.

**How it showed.** With 100 timers parked for ending the process, and a `Setup` of 1 s, a restart made sound timers of that handler up to 33 s late.

**The cause.** All were retried at once, in the sandbox that sound calls share. Those were repeated behind a start of the program for each.
And each retry waited there within its actor's turn, so that actor's other messages waited too.

**The fix.** Calls that are known to crash have a sandbox of their own. A node retries two of them at a time, and the rest wait outside their actors (`internal/host/crash_window.go`).
Each retry that does not crash makes room for one more, so after a fix a thousand are through in ten rounds.

**Test.** `TestBugParkedCrashesDelaySoundMessages`, and `TestTheCrashWindowOpensAfterAFixAndOnlyThen`. In the tester's script the latest timer is now 1.2 s late, and a message for a parked actor takes at most 0.8 s.

**Cost.** One more child process while such retries run. If only some of those messages have been mended, they wait their turn among the others.
