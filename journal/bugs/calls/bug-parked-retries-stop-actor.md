# Retries of parked messages stopped their actor

`parked_retries_stop_actor`

**How it showed.** An actor had 20 timers that were parked for overrunning. Every 5 minutes, and after each failover, a sound message to it waited 40 s.

**The cause.** A page of 64 retries went into the mailboxes at once, and each of these took the 2 s that a turn may.

**The fix.** An actor gets its next retry when the last has ended, so a sound message waits for at most one. Different actors are still tried side by side.

**Test.** `TestBugParkedRetriesStopActor`.

**Cost.** One actor's retries no longer share a commit, so after a fix is deployed each takes one of its own. Not measured.

**Attacked.** An independent reviewer ran the first case again, and by reading found no retry that is left out or waited for in vain. The next page of retries still waits for the slowest actor of this one.
