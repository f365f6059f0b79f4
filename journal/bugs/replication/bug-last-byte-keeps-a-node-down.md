# A node whose disk is full to the last byte may not start

`last_byte_keeps_a_node_down`. Fixed for the first such start; open for a folder that has no ballast.

**Who found it.** A test.

**How it showed.** With no byte free and no litter to delete, a start fails with "the disk is full". Nothing is lost, and it succeeds once there is room for the rows of one segment of the log.

**The cause.** A start writes a manifest, and flushes a segment's rows before it can delete that segment.

**The fix.** A node with room keeps a file of ballast, which such a start deletes.

**A failed attempt.** At first a node took a new ballast whenever it was clear of its reserve. On a tiny disk that took the room that the start had just made.

**Test.** `TestDiskThatFillsToTheLastByteStartsOnItsBallast` and `TestNodeStartsOnADiskThatHasFilledToTheLastByte`.

**Cost.** 4 MiB of disk and a segment of the log, so 68 MiB at most.

**What is left.** A folder has no ballast if it has used that and not had room since, or if its file system cannot set blocks aside. `TestBugLastByteKeepsANodeDown` is that case, and an expected failure.

[A lagging node on ext4](bug-catching-up-eats-the-ballast-on-ext4.md) was another way to it.
