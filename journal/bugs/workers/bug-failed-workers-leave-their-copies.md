# Workers that failed left their copies

`failed_workers_leave_their_copies`.

**Who found it.** An independent tester.

**How it showed.** Node.js workers that failed as they loaded left 520 MiB in the temporary folder within 30 s.

**The cause.** Their copies of changed files had names, and were deleted only at `serve`.

**The fix.** A copy loses its name before it is written, and is read by its descriptor.

**Test.** `TestAWorkerThatFailsLeavesNoCopy`.

**Cost.** None.
