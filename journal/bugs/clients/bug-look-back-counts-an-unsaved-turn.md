# Looking back counted a turn that was not yet saved

**Found by** an independent tester: `look_back_counts_an_unsaved_turn`.

**How it showed.** A read gave position 1 during a turn of 1.5 s. A later look back to that moment gave 2.

**Cause.** The history has only when a turn began.

**Fix.** [A shard notes when its slow turns were saved](../../decisions/618-when-a-turn-was-saved.md).

**Test.** `TestLookingBackCountsOnlyTurnsThatWereSaved`.

**Cost.** Up to 20 kB for a shard with slow turns. A turn that takes under 50 ms still counts from its beginning.
