# 543. A recovery does not drop other actors' later turns unasked

## The problem

`lost_turn_takes_its_slice_back`. One replica is lost, one is behind, and the third has a bad block and a gap in its log. An actor with a turn in that gap must go back. [All others of its slice went back with it](../bugs/replication/bug-bad-block-drops-its-neighbours-turns.md), though the log had their later turns, on the consent that every recovery has.

## The decision

**Such a plan is refused.** The error names the slices, and the ways that lose less: another disk, a later backup, the archive. `--drop-later-turns` is the word of an operator who has none of them.
The rule covers every part whose damaged replica is ahead of what is kept, so also the fallback past 65 parts. It cannot tell whether the log has anything for just those slices, and refuses then too.

The turns are not saved by this. With the flag the loss is what it was, and the damaged disk stays in `set-aside/`.

## Why they are not replayed

This was read from the code, and not built. Compare-and-set would tell the actors of a slice apart, if the gap had no fence and no headless aside. But a gap also has writes that are no actor's, and later entries count on them:

- an era's expiry, without which old history returns in a reused partition;
- the asides that built an index, whose later "built" mark would then be false, and the sweep's likewise;
- the schema that a later turn's value names.

And the scan for forgotten mail would have to work between actors of one slice that are of different moments. Each of those is a wrong answer if it is missed, where today there is a loss that the plan states.
On a busy shard a long gap nearly always has one of them, so the refusal would be needed beside the replay.

## Tests

`TestRecoveryThatWouldDropOtherActorsTurnsIsRefused` has the open test's story. It demands the refusal and an unchanged cluster, and both rows once the lost disk is back.
The tests that take such a plan on purpose now pass the flag, through their helper `salvage`.
