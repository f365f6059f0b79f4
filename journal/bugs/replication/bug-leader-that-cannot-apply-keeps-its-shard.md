# A leader that could not apply its log kept its shard

`leader_that_cannot_apply_keeps_its_shard`.

**Who found it.** The simulator, in a run with a lasting slow disk and small segments of the write-ahead log. We have not shown it on real processes.

**How it showed.** One disk of five took a second for each sync, and could not keep up with its writes. Shards that its node led, the directory among them, answered nobody for 30 s and more, though the other replicas were well.

**The cause.** Followers commit without their leader's disk, but only the leader's applying of an entry answers its proposer, and that waits for room in the write-ahead log.
No single sync was slow enough to count as a stall. Commits were prompt, so the leader did not limp. And to shed a slow node's hosting takes the directory, which it led.

**The fix.** A leader that has not applied, within 3 s, what was committed hands the shard to a voter that has. It then declines the shard for 30 s, and for twice as long each time that this recurs.
One that is starved of processor time stays, as elsewhere, and so does one whose followers are no further.

**Test.** `TestBugLeaderThatCannotApplyKeepsItsShard`.

**Cost.** A hand-over that may not have been needed, when a leader alone is 3 s behind. No format changed.
