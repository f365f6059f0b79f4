# A rewrite used up a full disk's last room before it freed any

`rewrite_runs_out_of_room`. Fixed for a disk that passes through its reserve. [One that fills at once](bug-suddenly-full-disk-frees-no-items.md) is open.

**Who found it.** A test.

**How it showed.** `TestAFullNodeResumesOnceActorsAreEndedOrErased` said "only 400 of 1050 could be given up". Its cases of items and timers failed 2 runs of 120. The node refused even ends and erasures.

**The cause.** A rewrite frees a table only when it has passed that table's last key. Items and timers lie in several layers of wide tables, so it must first write more than the floor that turns leave.
In one trace it began with 1.5 MiB to spare, wrote five tables, and stopped at 0.6 MiB. That is too little both for a step and for a turn, so nothing changed any more.

**The fix.** A disk that holds turns back rewrites such a span while it still has the room, even if nothing in it is dead. The span then is one layer of small tables, each of which a later rewrite frees in a step or two.
It begins only if it is sure of its end, and if the span grows by no more than a write buffer.

**A failed attempt.** The first version, f9c73e88, was undone, since `TestFullDiskFreesAFewLargeRowsAmongManySmall` failed 16 seeds of 40 with it.
A round listed the tables once, just before the deletions were flushed. It then weighed and rewrote them one by one, and stopped weighing as soon as the disk had room again. So the last tables kept their dead rows.
A round now lists the tables anew after each pile that it has read, and finds that the flush has joined them.

**Test.** `TestBugRewriteRunsOutOfRoom`. The two others are unchanged.

**Cost.** A node that enters its reserve rewrites what Pebble holds, and again when new layers have piled up. It then rests four times as long as that took.
