# A TypeScript watch in a crowd was slow to end at its signal

`queued_watch_ignores_its_signal`. It came with [the pacing of crowds](bug-crowd-of-watches-fails-on-a-sound-cluster.md).

**Who found it.** One of our testers, by reading.

**How it showed.** A watch without a position was aborted while its spare questions waited behind those of a crowd. It ended only when their turn came, which takes a second for each 256 ahead of it if the nodes are silent.

**The cause.** A question looked at its signal only once it had a slot.

**The fix.** The signal takes it out of the queue.

**Test.** "a watch whose spare question waits its turn ends at its signal".

**Cost.** None.
