# A recovery drops the turns that lie beyond a gap in a damaged disk's log

`log_beyond_a_gap_is_not_replayed`. **Open.** It breaks P9 and P38, and no fix is possible that keeps the other promises.

**Who found it.** A test.

**How it shows.** Of three replicas one is lost, one is behind, and one has a bad block. The damaged disk's log does not reach back to the replica that is behind. The actors in the block
restart from that replica, and lose even the turns that the log still has. The plan names the slices, and counts the entries.

**The cause.** The entries in the gap are on no disk, and neither are the rows that they wrote in that block.

**Why no fix exists.** An actor that took a turn in the gap has lost it, whatever is done. Its later turns cannot be applied without it: they would leave a hole in its history, and may hold only a difference from its state.

The tempting fix is for the other actors: to let the journal's compare-and-set take each later turn whose position follows the keeper's last. But a position does not show that nothing came between.
An aside has none of its own, and it writes rows (`appender.turn`, in `internal/journal/machine.go`). So take two histories that differ only in the gap. In one, an aside parks a message
for an actor in the block. In the other, the same entry concerns another actor of the block. Both leave the same readable bytes on both disks, so any recovery gives both the same result.
If it applies the later turns, then in the first history the actor goes on from them without a message that it had taken, and whose sender has deleted it. It has a state that it never had, and nothing can say which actors do.
To go back to one moment for all those slices, and say so, is the only result that is true in both.

**Meanwhile.** Get another disk back, or reconcile the slices that the plan names. A log is kept for a replica that lags until it outgrows its share, so a gap takes a long absence or a second bad block.

**Test.** `TestBugLogBeyondAGapIsNotReplayed`, an expected failure.
