# Chains of timers in the past starved a later timer

**Who found it.** An independent tester, as `chains_of_timers_starve_a_later_one`. No release had it.

**How it showed.** An actor caught up on an hour with 24 timers, each of which set itself again. Another timer had to wait for them. With 12 it did not.

**The cause.** [A timer lets earlier ones go first](bug-slow-commit-swaps-two-timers.md), but only those that were set when it came to its turn. With more than 16 it was turned away, and came back having forgotten that moment.

**The fix.** Its job stays in the mailbox, remembers its actor's position, and lets the timers that were set by then go first, 16 at a time.

**Test.** `TestChainsOfTimersInThePastHoldUpNoLaterOne`.

**Cost.** A timer that has let others go first reads the agenda once more.
