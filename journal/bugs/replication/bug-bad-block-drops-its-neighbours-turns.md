# One lost turn in a bad block took the whole block back

`bad_block_drops_its_neighbours_turns`. Fixed for other slices. What is left, `lost_turn_takes_its_slice_back`, is open, though [such a plan is now refused](../../decisions/543-refusing-to-drop-later-turns.md) without a flag.

**Who found it.** [A check of a proof](../../decisions/356-twelve-proofs-checked.md).

**How it showed.** Of three replicas one is lost, one is behind, and one has a bad block and a gap in its log. The gap wrote one slice of the block. A recovery dropped the later turns of every slice there, though the log had them.

**The cause.** [The trail](bug-log-beyond-a-gap-is-not-replayed.md#the-fix) knew each slice's writes, but a survey judged an unreadable range as a whole.

**The fix.** The survey gives each slice its own bridge. The plan joins those that fit the replica which is behind, and makes each run a part that gets the log. Nothing new is stored.

| Option | Outcome |
| --- | --- |
| Leave slices out of a replay within one shard | Not built. Such a slice would have the rows of one moment under the era, token and feed of another. An expiry during the replay would miss it, and its old history would return in a reused partition. |
| Cut at every bridge | Past 65 parts a plan falls back to one replica, which loses more than before. |
| **Cut after the plan has its parts, the widest runs first, while there are at most 65** | Chosen. It never keeps less than before. A run that the log does not write is not cut out. |

**Tests.** `TestGapIsCrossedForJustTheSlicesThatItLeftAlone` replaces a test which demanded that all of the block go back. It still demands that of the slice in the gap, with the plan saying so.
`TestEachSliceHasItsOwnBridge` and `TestSalvageCutsAtTheWidestBridgesThatItsLimitAllows` have the edges.

## What is left

The actors that share a slice with a lost turn go back with it, and so do the narrowest runs if there are over about 32. On a large disk a block has few slices of many actors each, so this is the usual case there.

**An argument.** Take two pasts. In one the gap has a turn of actor A. In the other it has that turn, and an aside of B, in the same slice. The entries of the gap are on no disk, the rows of both actors are in the bad block, and the trail has the one slice in both.
B's later turn is right to replay in the first, and in the second [leaves B without a message](bug-log-beyond-a-gap-is-not-replayed.md) that it had taken. So nothing on today's disks tells them apart.

The fact could be recorded, by a trail of actors. That is one more row for each actor that takes a turn while any replica lags: with a zone down and 400 million actors, for nearly every turn, on the nodes that are then the busiest. That cost was not measured.
Nor are a slice's rows all of single actors: its schemas, its indexes' catalog and its sweep's progress would have to be replayed in part.

**A second reader's check.** It holds only for some gaps, so the bug stays open, and is no limit. The two pasts do not always leave the same bytes, since B's later turn is in the log, and names the activation that it follows.
An aside takes a new number, so within one session that turn follows another in the second past than in the first, and compare-and-set refuses it there.
They are equal only if the gap has a fence, after which numbers begin again, or a headless aside, which takes no number. The trail has the shard's value, and with it the token and the count of those asides. So today's disks do say whether the gap had either.

Where it had neither, as when only a follower was away and states are small, the actors of a slice could be told apart with nothing new stored. The slice's shared rows would still stand in the way, which is a cost and no proof. This was read from the code, and not run.
