# A removed node was recovered into a second cluster, which served for ever

**How it showed.** On whole nodes in memory. One node of three is cut off and removed, and the others take a payment. The removed node is vouched for and recovered by force behind the cut.
Eleven minutes after the heal, and after a restart, both sides still answered: one with 2 cents and one with 1. That needed no knowledge of the removal, and since
[a removed node may lead a recovery](bug-recovery-prefers-a-copy.md) it also happened with it. Then a vouch of any age would do, even one given while the node was a member.

**Cause.** News of a table travels on beats. A seated node sends those only to seats, and here each side had removed the other. Gossip had joined them, but carries no version.

**Fix.** Once a second the directory's leader asks each removed node that gossip shows alive for the version of its table, and heeds only that of a later recovery. So those that a recovery gave up
stop, whether or not they had removed its leader. They delete nothing, and can be recovered in their turn. And a node forgets a vouch when it learns of an ordinary removal.

**Tests.** `TestBugRemovedNodeRecoversASecondCluster` and `TestBugOldVouchLetsARemovedNodeRecover`. Each failed 5 times of 5 before.
The story also ran once on each of three mixes of real processes with 9946fe3. The others stopped if one or both had this build, and served on if neither had.

**Cost.** One small call a second for each removed node that still runs. No format changes. A forced recovery of a removed node's folder now stops a healthy cluster that it meets, as that of a member's always did.
The two sides cannot tell which is the true one: copies may have removed the originals.

## What is left

- **Both sides of a cut are recovered** (`make bugs BUGS=recovered_on_both_sides`). Their tables are then of the same lineage, and neither stops. No fix was built. Versions cannot be compared between the two histories,
  and a pull within a lineage fetches only the rows since a version, so it would mix the tables. A fix needs a rule for which side stops, and a way to take a table whole.
- The sides meet only if gossip joins them, as through `--join`. With 9946fe3 as the directory's leader nobody asks.
- A vouch from before a forced recovery gave the node up still counts, since an original that a copy removes has usually just had one.
