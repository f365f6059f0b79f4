# A frozen file system stops a node's whole process

`stalled_disk_hangs_the_whole_process`. **Open.**

**Who found it.** One of our testers.

**How it shows.** While the file system is frozen, `/healthz` is silent and the log does not name the disk. The other nodes take over as from a pause, and no send fails.

**The cause.** Each call of a handler is noted in a mapped file of the data folder. The store to it waits in a page fault, where Go cannot preempt it, so the next collection stops every goroutine.

**Why it is open.** Two fixes were weighed, and neither was built.

- Keep the file under `--run-dir`. In a container without that mount it would be lost at every restart. The node would then never learn which message had killed it, and that message would kill for ever, which is far worse.
  A node cannot tell beforehand whether its `--run-dir` will outlast it.
- Write the notes with system calls, which Go can leave waiting. That is two more for every turn, and a sound handler would be blamed for the time that they hang.

**Test.** `test/bugs/real/stalled_disk_hangs_the_whole_process`, an expected failure.
