# Half of a shard never answered after a forced recovery

`recovery_with_unheard_split`

**How it showed.** The only survivor had applied a split from its log, and had not yet been sent the table that ordered it. The plan promised the whole range
from the lower half. The upper half's actors never answered, and a second `recover` found nothing to do.

**Cause.** The plan took a split from a replica only if the table expected it.

**Fix.** The plan cuts a row to fit every replica that is no older than it (`Table.caughtUp`). A part takes the number of the replica that begins there, or else a new one, above
all that any survivor has. After the recovery, an old replica that fits no row becomes a remnant, so that it stands in no new shard's way.

**Tests.** `TestBugRecoveryWithUnheardSplit` hits the moment in most runs. `TestSalvageCutsARowToFitSplitsThatTheTableMissed` does in all.

**Cost.** A survey says of each holding whether it is a remnant.

**Attacked.** An independent reviewer tried a split that no survivor had applied, in a shard that kept its majority. [That went wrong](bug-recovery-forgets-pending-split.md), and is fixed.
