# A recovery drops the turns that lie beyond a gap in a damaged disk's log

`log_beyond_a_gap_is_not_replayed`. It broke P9 and P38. [Fixed](#the-fix) where the gap left the damaged slices alone. What follows was written before that.

**Who found it.** A test.

**How it shows.** Of three replicas one is lost, one is behind, and one has a bad block. The damaged disk's log does not reach back to the replica that is behind. The actors in the block
restart from that replica, and lose even the turns that the log still has. The plan names the slices, and counts the entries.

**The cause.** The entries in the gap are on no disk, and neither are the rows that they wrote in that block.

**Why no fix exists.** An actor that took a turn in the gap has lost it, whatever is done. Its later turns cannot be applied without it: they would leave a hole in its history, and may hold only a difference from its state.

That is a proof for those actors: the bytes of their lost turns are on no disk that can be read, so no recovery can keep P9 for them.

**The other actors of the block** took no turn in the gap, and their later turns are in the log. The tempting fix is to let the journal's compare-and-set take each turn that follows the keeper's last.
We ran that on the journal's machine (`TestCompareAndSetDoesNotShowAGap`). It has two pairs of logs that differ only in the gap, and so leave the same readable bytes in the block, but must end differently:

- *The turn has the keeper's token.* If the gap has a fence, it was rejected and never acknowledged. To apply it makes up a turn.
- *It has a later token.* An aside, such as parking a message, has no position. It shows only by a new activation number, and each session counts those from 1, so that may be the very number that the keeper has.
  To apply the turn then leaves the actor without a message that it had taken, and whose sender has deleted it.

An earlier version of this page said that an aside never shows. Within one session it does. So a replay could save these actors where it can prove that the gap has no fence, or with a format in which activation numbers never repeat.

## What was tried

We built the replay: a plan takes a donor whose log begins after the keeper's ends, and the keeper fills the gap with empty entries. The open test then passed, as did the other tests of replays, whose machine has no fences.
The journal's machine, given the same logs with the gap and without, did this:

| The gap has | The actor's true position | After the replay |
| --- | --- | --- |
| another actor's turn | 2 | 2 |
| a fence, and the old host's turn follows | 1 | **2: a turn that was rejected is applied** |
| a fence, and the new host's turn follows | 2 | 1, though the plan said that nothing is forgone |
| another actor's aside that left its head unwritten | 2 | 1, likewise, for every actor until the next fence |

A second build replayed only across a gap within one Raft term. That failed the open test, whose leader changes. Nor does a term rule a fence out, since a session can end within a lead.

**Neither was kept.** The first makes up turns. A sound one would need the survey to carry each replica's token and count of such asides, in a new cluster version, and would help only if neither had changed in all the keeper's absence.
The plan still could not say which actors were saved, so the same slices would have to be reconciled. To go back to one moment for all those slices, and say so, is true in every case.

## The fix

Two facts were missing: which slices the gap wrote, and what it made of the shard's own value (token, count of asides, era). Both attempts above tried to infer them. Now they are recorded (`internal/replication/trail.go`).

While another replica lags, by 256 entries or a second, a replica keeps a *trail*: a row for each entry that is the first to write some slice, with the shard's value from before it. It is written with the entry's own rows,
and outlives the log. If the donor's log reaches back to the first write in a damaged range, the keeper takes one entry that sets the shard's value, and then the log from there. The machine resumes from the donor's very state, so it gives the donor's verdicts. Fences in the gap no longer matter.

| Option | Why not |
| --- | --- |
| A row for every entry, always | Costs a healthy group a write and a deletion an entry, and grows without bound in an absence. |
| Cross only a gap of empty entries | Passes the test, and helps nobody. |
| **First writes, only while somebody lags** | Chosen: about a row a slice at most. A healthy group only scans each batch's keys. |

**Tests.** `TestLogBeyondAGapIsReplayed` is the open test, unchanged. `TestGapIsCrossedForJustTheSlicesThatItLeftAlone` has the gap end just before the block's first write, and just after. Its machine writes the shard's value into each row.

## What is left

- If the gap wrote a slice of a damaged range, the whole range goes back to the keeper's moment, as before, and the plan says so. The turn in the gap is on no disk. But its neighbours' later turns are, and are forgone with it: the trail knows slices, and not actors.
  On a busy shard a long gap writes every slice, so the fix helps with short gaps and quiet slices.
- The trail does not lead through a split that the keeper has missed, or through a snapshot that the donor has taken. Nor does it exist if the donor restarted before the keeper counted as lagging.

The other slices of the block [have been saved since](bug-bad-block-drops-its-neighbours-turns.md).
