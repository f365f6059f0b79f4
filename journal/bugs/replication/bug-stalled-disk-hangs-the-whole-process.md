# A frozen file system stopped a node's whole process

`stalled_disk_hangs_the_whole_process`.

**Who found it.** One of our testers.

**How it showed.** While the file system was frozen, `/healthz` was silent and the log did not name the disk. The other nodes took over as from a pause. On a cluster of one, a sound handler was blamed.

**The cause.** Each call of a handler is noted in a mapped file of the data folder. The store to it waited in a page fault, where Go cannot preempt it, so the next collection stopped every goroutine.

**The fix** has three parts.

- Go's runtime is told to count those stores as system calls (`internal/env/mapped_linux.go`), so only their own goroutine waits.
- The note is made before the call's time begins, and taken back after it ends. With the first part alone, seven of eight sends got 500 for a handler that had not run.
- A note that hangs for 2 s counts as a stalled disk (`internal/quarantine/stall.go`). The store may have nothing to write, and so would not notice.

To keep the file under `--run-dir` would have been simpler. But a container without that mount would lose it at every restart, and a message that kills would then kill for ever.

**Test.** `TestBugStalledDiskHangsTheWholeProcess`, which freezes the pages with `userfaultfd`. That no handler is blamed was seen only on real processes, under `fsfreeze`: `/healthz` answered 20 times of 20, and the log named the disk.

**Cost.** The notes of a call take about 0.2 µs more (`BenchmarkTurn`, one run). The few sends whose turns hang get 503 when their own time is up, and must be sent again: three of eight in that run, where the
whole process's silence had the other nodes pass them on. No format changes.

**What is left.** A read of a page that the kernel has dropped is not covered, nor is any system but Linux.
