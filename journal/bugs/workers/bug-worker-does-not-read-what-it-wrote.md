# A worker did not read what it had written

`worker_does_not_read_what_it_wrote`.

**Who found it.** An independent tester.

**How it showed.** A program refreshed an old cache file as it loaded, read it back, and got the pinned content.

**The cause.** The pin of data left out only what the second worker wrote.

**The fix.** A worker unpins a file that it writes, or that changes after it has first touched it, as by a child. It also sees a pinned file's old status: otherwise the next worker would take the refreshed cache for fresh, and read the pin's. To unpin whatever has changed since the launch was not chosen, since a deploy does that too.

**Test.** `TestThePinOfDataLeavesASoundProgramWorking`.

**Cost.** A deploy that changes a file between two looks of one loading worker passes for that worker. What a provider writes after `serve` is still not seen by new workers.
