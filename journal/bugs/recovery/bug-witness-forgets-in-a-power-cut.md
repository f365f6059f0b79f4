# A power cut took the number that would have convicted an old disk

`witness_forgets_in_a_power_cut`. A leader answers its client up to 100 ms before it saves the sync number that came with a follower's
acknowledgement. After a power cut, a follower that had gone back to just before the turn was cleared by both peers, and elected a leader without it.

The leader's log is now the witness, and that is saved before the answer. [The design and its cost](../replication/bug-snapshot-during-a-cut.md) are shared.
Saving the mark before each answer was not tried: it would add a second sync to every commit.

The test is `TestBugWitnessForgetsInAPowerCut`.

**Attacked** along with [the recall](../replication/bug-snapshot-during-a-cut.md).
