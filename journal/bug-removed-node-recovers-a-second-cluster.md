# A removed node was recovered into a second cluster, which served for ever

**How it showed.** On whole nodes in memory. One node of three is cut off and removed, and the others take a payment. The removed node is vouched for and recovered by force behind the cut.
Eleven minutes after the heal, and after a restart, both sides still answered: one with 2 cents and one with 1. That needed no knowledge of the removal, and since
[a removed node may lead a recovery](bug-recovery-prefers-a-copy.md) it also happened with it. Then a vouch of any age would do, even one given while the node was a member.

**Cause.** News of a table travels on beats. A seated node sends those only to seats, and here each side had removed the other. Gossip had joined them, but carries no version.

**Fix.** Once a second the directory's leader asks each removed node that gossip shows alive for the version of its table, and heeds only that of a later recovery. So those that a recovery gave up
stop, whether or not they had removed its leader. They delete nothing, and can be recovered in their turn. And a node forgets a vouch when it learns of its removal.

**Tests.** `TestBugRemovedNodeRecoversASecondCluster` and `TestBugOldVouchLetsARemovedNodeRecover`. Each failed 5 times of 5 before.
The story also ran once on each of three mixes of real processes with 9946fe3. The others stopped if one or both had this build, and served on if neither had.

**Cost.** One small call a second for each removed node that still runs. No format changes. A forced recovery of a removed node's folder now stops a healthy cluster that it meets, as that of a member's always did.
The two sides cannot tell which is the true one: copies may have removed the originals.

## Both sides of a cut are recovered

Both tables were then of the same lineage, so neither side stopped, and one read 1 cent of 2.

**Fix.** From cluster version 6 a recovery takes its lineage from the next block of 256, at its coordinator's seat. Two coordinators of one roster have different seats, so one lineage is the later,
and all that follows is as after one recovery: the table is taken whole, and those that it gave up stop and delete nothing. A side that was recovered more often still wins.

**That alone was worse than the bug.** A coordinator died before its table had left it, and the other survivor was recovered and took a payment. When the first came back with the later seat, the survivor
took its table. The groups of both have the same epochs, and in 3 runs of 4 a node read 1 cent of 2 or did not answer. So a node refuses the table of a rival recovery if the two rosters share a member (`entangled`).
It then ignores that lineage for 10 s, since it would otherwise fetch the table again without a pause.

**Tests.** `TestBugRecoveredOnBothSides`, unchanged, `TestSideThatStoppedIsRecoveredInItsTurn` and `TestRecoveryThatNobodyHeardOfUndoesNothing`.

**Cost.** The seat decides which side stops, and knows nothing of their worth. To keep the other, stop the winner, vouch and recover. A copy that was recovered as often as its originals can now
remove them too, as one that was recovered more often always could. There is room for 65,535 recoveries, and after 31 the gauge of the table's version is rounded.

## A vouch from before a forced removal

It still counted: a member was vouched for, given up by a recovery, told so, and then led a recovery of its own without the warning. Now any removal ends a vouch (`TestBugVouchOutlastsAForcedRemoval`).

The cost is a second vouch for an original that a copy has removed, which the refusal and the documents ask for. `TestBugRecoveredCopyRemovesAnOriginal` demanded that the first be enough.
But that node has seen what one sees that is vouched for behind a cut and given up by its real cluster, so no rule lets the one through and stops the other. The test now vouches again if it is refused, and also reads all 11 cents back.

## What is left

Both sides still serve after the heal in these cases. The first is `make bugs BUGS=recovered_on_both_sides`; the others are by reading.

- The coordinators have the same seat: a removed node and the newcomer that took its seat, a node and its copy, or seats 256 apart. Their identities do not fit in a version, and a hash of them would let any pair collide.
- The two plans both keep some node, and each side has a majority without the other. To go over would mix two histories, as above.
- The cluster is below version 6, or gossip never joins the sides, as it does through `--join`. With 9946fe3 as the directory's leader nobody asks.

## Attacked

By someone who did not write `askTheRemoved`. Only a forced recovery raises a lineage, and only a later lineage of the same cluster is heeded, so it gives no other way to stop a cluster.
In 12 stories on whole nodes, twice each, a removed node knew of its removal or did not, and then ran on, was vouched for, rebooted, came back on an old disk that was vouched for,
or gave its address to a new cluster, which in two stories was itself recovered by force. Each time the cluster kept every cent, took a payment, came through a reboot and gave a newcomer its table.
