# Half of a shard stayed out of reach after a forced recovery of the directory

`half_a_shard_is_out_of_reach`. It is what [`recovered_table_reuses_a_number`](bug-recovered-table-reuses-a-number.md) left.

**Who found it.** It was suspected by reading, and a test of the table then showed it. It has not been seen in a cluster.

**How it showed.** A group committed a split that the recovered table had not ordered, or had ordered under another number. The table never got a row for the upper half, in two cases.

**The cause.** If the row had also missed a change of voters, the upper half's generation was more than one ahead, and its report was refused for ever.
And the plan of a second recovery took the lower half's replica as proof of the number that the table had ordered.

**The fix.** Any later generation of the same epoch will do. Each half's next report then brings its voters. A plan looks at the upper halves first.

**Test.** `TestBugHalfAShardIsOutOfReach`.

**Cost.** None.
