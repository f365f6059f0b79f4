# A starved node took its disk for stalled

`starved_node_blames_its_disk`.

**Who found it.** One of our testers suspected it.

**How it showed.** Three nodes with a processor each had thirty times the work that they could do. In four runs of five, one logged that its disk had stalled, and gave up its shards.

**The cause.** A read or a write is timed by its own goroutine. When the system call has returned, that waits for a processor behind all the handlers, and the wait counted as the disk's. The watch is woken by a timer, and so ran ahead of it.

**The fix.** A watch that finds a call overdue goes to the back of Go's run queue, three times, and then looks at the same calls again (`wake.Blocked`). One that had returned has ended by then. The store's watches and the recorder's both do so.
On real processes no node gave up its shards, in two runs of two.

**Test.** `TestBugStarvedNodeBlamesItsDisk`.

**Cost.** None with a processor to spare. On a starved node a real stall is noticed later by those three waits, and the supervisor does nothing else meanwhile.
