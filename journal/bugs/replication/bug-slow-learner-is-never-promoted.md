# A learner on a slow disk was never promoted

`slow_learner_is_never_promoted`.

**Who found it.** One of our testers.

**How it showed.** A node came back with an empty folder on a disk whose fsyncs took 1.4 s. Under 40 sends a second every shard stayed a voter short, until the load stopped.

**The cause.** A learner was promoted only once it had what was committed a second ago. One whose sync takes longer trails by a constant time, and never has.

**The fix.** The leader also gives a learner rounds of 5 s. One that ends a round with all that was committed at its start, synced and applied, may vote (`learnerRound` in `internal/replication/reshape.go`).
On real processes the node was rebuilt within 36 s, under the load.

**Test.** `TestBugSlowLearnerIsNeverPromoted`.

**Cost.** A new voter may be about 5 s behind, and a commit that needs it waits that long. No format changes.
