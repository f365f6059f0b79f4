# A compaction under a backup's snapshot filled the disk

**Who found it.** [The check of the new store](../../decisions/243-the-new-store-checked.md) suspected it. A test then showed it, on a disk that was two thirds full. We have not shown it on real processes.

**The cause.** A compaction writes before it frees, and must write even deleted rows while a snapshot sees them. Pebble limits only how far it widens a compaction by the room left.

**Options.** To begin none under a snapshot would stop compaction for hours. To estimate its size would be a guess, since Pebble asks for leave before it says what it has picked.

**The fix.** Each compaction measures the disk as it writes. It is abandoned before it takes the last eighth of the reserve or, on a disk that has under twice that, over half of what it found.
Pebble deletes its output, and none begins for 10 s. This holds with no snapshot too, so it also ends [what an earlier fix had left](bug-compaction-beside-a-stalled-copy-fills-a-disk.md).

**Test.** `TestCompactionThatDoesNotFitIsPutOff`.

**Cost.** Each try dips into the reserve, which holds turns back for a moment, and the debt that builds up slows them. The log says to make room or end the backup.

## The other late changes, read by somebody else

- The 32 fsyncs of tables were outside the store's share of descriptors, and Pebble kept 64 files open however few it was allowed. Under `ulimit -n 256` that came to 128 for a share of 64. Both now come out of the share.
- We overwrote every pooled buffer of the runs as it was given back. The tests of the store and of the journal still passed, so none of their readers keeps a row too long.
- We found no wait without an end in the checkpointer, the pause of compactions or the queue of large writes. That was only by reading.
