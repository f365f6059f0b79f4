# A rewrite used up a full disk's last room before it freed any

`rewrite_runs_out_of_room`. Open, as is [a disk that fills at once](bug-suddenly-full-disk-frees-no-items.md).

**Who found it.** A test.

**How it showed.** `TestAFullNodeResumesOnceActorsAreEndedOrErased` said "only 400 of 1050 could be given up". Its cases of items and timers failed 2 runs of 120. The node refused even ends and erasures.

**The cause.** A rewrite frees a table only when it has passed that table's last key. Items and timers lie in several layers of wide tables, so it must first write more than the floor that turns leave.
In one trace it began with 1.5 MiB to spare, wrote five tables, and stopped at 0.6 MiB. That is too little both for a step and for a turn, so nothing changed any more.

**Tried in f9c73e88, and undone.** A disk that holds turns back rewrites such a span while it still has the room, even if nothing in it is dead. The span then is one layer of small tables, each of which a later rewrite frees in a step or two.
It begins only if it is sure of its end, and if the span grows by no more than a write buffer.

With that the two cases failed 0 runs of 260, against 4. But `TestFullDiskFreesAFewLargeRowsAmongManySmall` then failed 16 seeds of 40, against none. In one such run, seven tables were estimated to have no dead rows and were left alone. The cause is not traced.

**Test.** `TestBugRewriteRunsOutOfRoom`, which is expected to fail. The test that found it is unchanged, and can still fail for it.
