# A backlog of erasures outgrew a node's memory

`backlog_of_erasures_outgrows_memory`. Fixed.

**Who found it.** An independent tester.

**How it showed.** A client erased 800,000 actors with long keys, faster than their rows were rewritten. A node of 256 MiB then took over 400 at every start.

**The cause.** Each shard loaded all its unfinished erasures into a map to finish them. So did each page of the feed, and of the list of refusals.

**The fix.** The second stage takes 256 at a time, in the order of their rows. Readers go through `walkErased`, which opens an iterator on the erasures before the one on their rows, and looks up only the page's actors.

**Test.** `TestNobodyLoadsABacklogOfErasures`, for all three.

**Cost.** A page that is read from the disk takes up to one more seek for each turn, while the shard has unfinished erasures or notes of ends. A newer erasure may be finished before an older one.
