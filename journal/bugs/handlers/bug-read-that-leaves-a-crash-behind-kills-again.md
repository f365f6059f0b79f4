# A read that left a crash behind killed again

`read_that_leaves_a_crash_behind_kills_again`.

**Who found it.** One of our testers.

**How it showed.** A `Migrate` started a goroutine that panicked. One read of its actor killed node after node. No release had this.

**The cause.** [A fix](bug-one-crash-slows-sound-reads-for-good.md) had left reads out of the calls that had last returned.

**The fix.** That part of it is undone.

**Test.** `TestBugReadThatLeavesACrashBehindKillsAgain`.

**Cost.** Sound reads are suspects again after such a crash, but are no longer slow for good.
