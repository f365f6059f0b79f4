# Huge pages took a node past its memory

`huge_pages_outgrow_memory`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Under minutes of load with large values, a node of 2,048 MiB crept to 2,066, while Go kept to its limit.

**The cause.** The node asked for huge pages for half of its heap. The kernel filled in again the holes that Go had given back there.

**The fix.** The node no longer asks, and that code is gone.

**Test.** `TestANodeAsksForNoHugePages`. The script takes up to 11 minutes, and was not run again.

**Cost.** Nodes of 2 GiB or more lose [what huge pages gained](../../decisions/251-what-the-collector-did-to-the-tail.md), a few percent of processor time.
