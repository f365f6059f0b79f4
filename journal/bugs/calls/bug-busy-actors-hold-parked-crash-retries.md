# Busy actors held up the retries of parked crashes

`busy_actors_hold_parked_crash_retries`.

**Who found it.** One of our testers.

**How it showed.** After a deploy, 57 of 120 mended timers of idle actors waited a minute, until the backlogs of others had drained. [Our fix](../handlers/bug-parked-crashes-delay-sound-messages.md) caused it, and no release has it.

**The cause.** A retry took its place in the node's window before it queued in its actor's mailbox.

**The fix.** A retry that has not begun within 250 ms gives its place up, and runs without one.

**Test.** `TestBugBusyActorsHoldParkedCrashRetries`, which plays the window alone. In the script the last timer now fires after 14 s.

**Cost.** Busy actors can retry more crashes at once than the window allows.
