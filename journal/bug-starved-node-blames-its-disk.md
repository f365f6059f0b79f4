# A starved node takes its disk for stalled

`starved_node_blames_its_disk`. **Open.**

**Who found it.** One of our testers suspected it.

**How it shows.** Three nodes with a processor each had thirty times the work that they could do. In four runs of five, one logged that its disk had stalled, and gave up its shards. With handlers that computed nothing, none did in two runs. The disk was shared with other work.

**The cause,** by the code. A read or a write is timed by its own goroutine. When the system call has returned, that waits for a processor behind all the handlers, and the wait counts as the disk's. In the two runs where we looked,
it was the store's watch that fired. The recorder's (`internal/quarantine/stall.go`) has the same flaw, which we saw only in a test of it alone, beside 400 busy goroutines. A stall that lasts a minute ends the node; we did not see one.

**Why it is open.** Nothing records when the kernel returned. To discount stalls while the processors are busy would hide a real one under load. No fix was built.

**Test.** `test/bugs/real/starved_node_blames_its_disk`, an expected failure.
