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

Both tables are then of the same lineage, so neither side stops, and one reads 1 cent of 2. **A fix was built, and undone, since it was worse than the bug.**

**The attempt.** A recovery took its lineage from the next block of 256, at its coordinator's seat. So one of two rival lineages was the later, and the nodes that it gave up stopped, as after one recovery.
A node refused a rival's table if the two rosters shared a member. Without that, a coordinator that died before its table had left it came back and undid the next recovery, in 3 runs of 4
(`TestRecoveryThatNobodyHeardOfUndoesNothing`).

**Attacked,** by someone who did not write it, on whole nodes in memory. Three recoveries in a row held, at version 5, at 6 and across the rise, also with each coordinator killed just after its command.
So did a backup and restore after a recovery, twice over. By reading, nothing else takes a lineage for a count. But the seat knows nothing of which recovery came later, and rivals need no cut:

1. Two nodes of three are down, and the third is recovered. Then it dies.
2. One of the two is repaired, vouched for and recovered. Two new nodes join it, and the cluster takes payments.
3. The first machine is repaired, and boots.

If it had the later seat, it won. The second node stopped as removed, and the new ones set their disks aside, joined the first, and **were ready and read 1 cent of 11**, with no operator involved.
Without the fix the cluster goes on with all 11, and the first node waits. `TestFirstRecoveredNodeReturnsAndUndoesNothing` failed 8 times of 8 with the fix.
The bug takes an operator who recovers during a cut, twice; this took none who did wrong. To refuse a rival once the roster has grown was not built: the first node would still serve its old history,
and would still stop a cluster that had not grown.

## A vouch from before a forced removal

It still counted: a member was vouched for, given up by a recovery, told so, and then led a recovery of its own without the warning. Now any removal ends a vouch (`TestBugVouchOutlastsAForcedRemoval`).

The cost is a second vouch for an original that a copy has removed, which the refusal and the documents ask for. `TestBugRecoveredCopyRemovesAnOriginal` demanded that the first be enough.
But that node has seen what one sees that is vouched for behind a cut and given up by its real cluster, so no rule lets the one through and stops the other. The test now vouches again if it is refused, and also reads all 11 cents back.

## The refusal was lost, and is back as a flag

When `vouch` was reduced to one meaning, the vouch that a removed node needed went with it, and such a node offered a plan like any survivor (`removed_node_plans_a_recovery`). It now refuses without `recover --members-gone`.
The statement is part of the request, so it cannot be older than the removal, and no node has to remember or forget it. The two tests above pass unchanged.

## A node that pulled the table without a pause

The first node of that story asks a peer for the changes since its own version. They are of another history, and do not fit: two members would have one seat. But every answer also counts as news of a newer table,
which woke the same loop at once. On whole nodes in memory it pulled 26,307 times in 8 s.

It now waits 250 ms after an answer that does not fit (`TestBugUnfitTableIsPulledWithoutPause`). A pull that fails in any other way is repeated as before. The cost is that such a node may take a table that does fit 250 ms later.

## What is left

- Two sides that were both recovered [now both refuse](bug-recovered-on-both-sides.md) once they meet.
- A recovered node that comes back beside a cluster which was recovered in its place, and has grown, says that it is fetching the roster until it is stopped. It no longer keeps a processor busy: see below.
- The sides meet only if gossip joins them, as through `--join`. With 9946fe3 as the directory's leader nobody asks.

## Attacked

By someone who did not write what is now `watchUnseated`. Only a forced recovery raises a lineage, and only a later lineage of the same cluster is heeded, so it gives no other way to stop a cluster.
In 12 stories on whole nodes, twice each, a removed node knew of its removal or did not, and then ran on, was vouched for, rebooted, came back on an old disk that was vouched for,
or gave its address to a new cluster, which in two stories was itself recovered by force. Each time the cluster kept every cent, took a payment, came through a reboot and gave a newcomer its table.

The changed `TestBugRecoveredCopyRemovesAnOriginal` was checked by someone else. It allows a second vouch, which is the point of the change, and is stricter in that it reads the cents back. It passed 30 times of 30.

The undoing of the ranking was checked by someone who wrote neither it nor the ranking. Of all that `2c7856a2` changed in the product, one condition in `adopt` and the comment on `Vouch` are left: any removal ends a vouch.
`TestBugRecoveredOnBothSides` and its line in `test/bugs/open.txt` are as they were before, and it showed the bug 5 times of 5. The three tests in `test/memcluster/rival_histories_test.go` each passed 5 times of 5. What was taken out:

- The passing `TestBugRecoveredOnBothSides`, which is that expected failure again, and the sabotage row that patched the ranking.
- `TestSideThatStoppedIsRecoveredInItsTurn`. Without the ranking it fails where it first needs a side to have stopped, 3 times of 3. Its second half is not about the ranking: a side that has stopped is vouched for, recovered, and has its cents.
  `TestBugRemovedNodeRecoversASecondCluster` still tests that.
- `TestBugRecoveredOnBothSidesFromOneSeat`, an expected failure. It did not test the ranking, but a case that the ranking missed: one coordinator has taken the other's seat. It still fails, 3 times of 3, with the same message
  as the test that replaced it, and for the same cause. A later fix should be tried on it too, and `2c7856a2` has it.

The pause after a table that does not fit was attacked by reading, by someone who did not write it, and nothing was found. It holds no lock, ends when the node stops, and loses no rumour that comes meanwhile.
Only `follow` waits: joining, recovery and the pull from the leader do not. Its test passed 20 times of 20.
