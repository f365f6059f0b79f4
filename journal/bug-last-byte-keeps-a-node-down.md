# A node whose disk is full to the last byte may not start

`last_byte_keeps_a_node_down`. Open.

**Who found it.** A test.

**How it showed.** With no byte free and no litter to delete, a start fails with "the disk is full". Nothing is lost, and it succeeds once there is room for the rows of one segment of the log.

**The cause.** A start writes a manifest, and flushes a segment's rows before it can delete that segment.

**The fix.** None has been built. A file of ballast would give one start that room, but not to a folder that is full already, nor if something else takes whatever is freed.

**Test.** `TestBugLastByteKeepsANodeDown`, an expected failure.

**Cost.** None.
