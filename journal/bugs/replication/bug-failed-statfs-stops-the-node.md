# One failed statfs stopped a node

**Who found it.** One of our testers, by reading, and a test showed it.

**How it showed.** When the file system once could not say how much room it had, the node stopped as if a write had failed.

**The cause.** Pebble asks at its start, and with each compaction and each file that it deletes. It reports a failure as a background error, and every one of those fails the disk.

**The fix.** Pebble is told that there is no figure, and goes on with its last. The node's own measurements did so already.

**Test.** `TestBugFailedStatfsStopsTheNode`.

**Cost.** None.
