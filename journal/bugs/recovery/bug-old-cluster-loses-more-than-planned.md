# Below cluster version 7 a recovery lost more than its plan said

`old_cluster_loses_more_than_planned`. It is what [`second_bad_block_empties_actors`](bug-second-bad-block-empties-actors.md) left, and broke P9 and P40.

**Who found it.** A test.

**How it showed.** The cluster's version was held at 6. Another block of a disk that was set aside went bad after the plan was confirmed, and the shard restarted without those actors.

**The cause.** Only the table's row said what the plan had promised, and below version 7 it cannot.

**The fix.** There the node that confirms a plan first has each keeper save its rows, with their promises, on its own disk (`internal/directory/promises.go`). The keeper takes no less,
and tells each later survey, so that the next plan offers the shard again and counts what it forgoes. The table stays as an older node expects it.

**Test.** `TestBugOldClusterLosesMoreThanPlanned`.

**Cost.** A new request, which goes only to a node whose survey showed that it knows it, and a new kind of row, which earlier releases never read. A confirmation takes one more sync on each such keeper.

**What is left.** The node that is asked and the keeper must both run this release. An earlier one behaves as it always did.
