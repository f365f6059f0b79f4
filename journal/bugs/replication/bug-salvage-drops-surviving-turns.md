# A recovery dropped turns that a damaged disk still had

`salvage_drops_surviving_turns`

**How it showed.** One replica was up to date and had a bad block, and another was whole and a little behind. The shard restarted from the whole one, so all its actors
lost their last turns. If the whole one had missed an election it was passed over, and the actors in the bad block lost everything.

**Cause.** A shard restarted from one replica.

**Fix.** Each slice restarts from the furthest replica that can read it. Where those differ, the plan cuts the shard at the edges of the damage, and each part
becomes a shard with its own keeper (`sources`, in `internal/placement/holding.go`). That needs no new way to move rows, and the recovery is still one write to the table.

Two more things that survived were not offered, and now are: remnants on a disk that was set aside, and the half of such a disk's replica whose other half the node has since been sent.

**What is left.** The actors in the bad block come from the replica that is behind. Their last turns are [since replayed from the damaged disk's log](bug-damaged-log-is-not-replayed.md), where that
reaches back far enough. Otherwise the plan names these slices, and the number of entries. A shard that would fall into more than 65 parts restarts from one replica, as before, and the plan says what that loses.

**Tests.** `TestSalvageKeepsWhatOnlyADamagedReplicaHas`, `TestSalvageTakesEachSliceFromTheFurthestReplicaThatCanReadIt`, `TestRemnantOnADiskThatWasSetAsideIsSalvaged`,
`TestSetAsideReplicaIsOfferedWhereNoLiveOneCoversIt`.

**Cost.** Up to two more shards for each damaged stretch, for good, since shards never merge. The plan has the new fields `start`, `end` and `part_of`.

**Attacked.** An independent reviewer checked the changed test of the plan. The old one did require a loss, and the new one pins more. Nothing was found in `sources`.
