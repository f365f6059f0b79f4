# A node with large states does not start on a full disk, though it has its ballast

`large_state_outgrows_the_ballast`. It is open, and 0c2b6e74 has it too.

**Who found it.** An independent tester, on real processes.

**How it showed.** A node stored two states of 3 MB and stopped, and something filled its disk. Every start ended with "no space left on device". The same bytes as 60 states held. Nothing is lost.

**The cause.** The ballast is 4 MiB and one nominal segment. A start must flush all rows of a segment before it frees it, and a segment is as long as its frames make it.

**A fix to try.** Have the ballast follow the longest segment that a start would replay. There was no time to try it.

**Test.** test/bugs/real/large_state_outgrows_the_ballast, which is expected to fail. It does not in every run.
