# With quotes, a start on a full disk used more room than it freed

`quoted_segments_eat_the_ballast`. An independent tester found it, while [quotes](../../decisions/690-rows-that-quote-their-entry.md) were still on a branch.

**How it showed.** With a replica away and states of 970 kB, 14 nodes of 40 did not start on a disk that was full to the last byte, though they had their ballast. Nothing was lost.

**The cause.** A segment ends only after the frame that fills it. Without quotes, a large frame made its file longer. With them the file kept its size, while its replay still flushed all that it stood for. Those losses added up.

**The fix.** A segment that ends gets zeros up to the length that it would have had, and the ring counts it so.

**The test** is `TestEndedSegmentIsAsLongAsWithoutReferences`. The fix costs those zeros, so where frames are much of a segment, quotes save fewer bytes.
