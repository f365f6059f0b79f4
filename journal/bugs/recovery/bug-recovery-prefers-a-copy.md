# A forced recovery still prefers a copy that is not known for one

The three rows below are fixed, and so are [some of their kin](#the-third-row-and-a-copys-table). [One case is open](#what-is-left). It is what [the refusal to plan beside a copy](bug-recovery-keeps-a-copy.md) leaves.

**How it showed.** On whole nodes in memory, with two, three and five nodes. All disks are copied, and the copies run elsewhere, take 10 cents for another shipment, and hold more elections.
One original survives, with 11 acknowledged cents. A copy of another node joins it, the rest are lost, and the operator runs `recover`.

| The copy | Outcome |
| --- | --- |
| has booted less often than its original, so it is set aside as behind a mark | The shard restarts from it, with 1 cent of the 11. So on each size if it boots there, and on two and three nodes if it is moved while it runs. On five it was then the keeper too, and the shard did not answer. |
| is in dispute on five nodes, and then the original restarts or reboots, and is vouched for | The shard restarts from it, with 1 cent, 6 times of 6. |
| has been through a forced recovery among the copies | The original takes its table, and says that it was removed. It refuses `recover`, also once the copy is stopped, 18 times of 18. That is what follows a recovery during a cut, too. |

In the first two the plan named the keeper, and said if its disk was set aside. It did not say that a running node had turns which would be dropped.

**Cause.** A recovery takes the log with the latest term, which means nothing between two histories. A peer keeps one mark, and a disk that is below it is called old, whether or not it ran elsewhere first.
The marks that a dispute rests on were only in the accuser's memory.

**Fix of the first row.** The survey says which holdings are on a disk that was set aside as out of date (`Holding.doubted`, new in cluster version 5). Such a holding loses every tie.
If it would still win over a running replica, `recover` makes no plan, and names the shard and both nodes. The operator moves the disk out of the data folder, or deletes its file `CONDEMNED` to let it count.
An empty or unreadable `CONDEMNED` excuses nothing.

**Fix of the second.** The marks that a peer has not owned to are saved, in the same write as the mark that replaced them. So the accuser asks again after a restart, and `recover` goes on refusing.
They have a row of their own for each peer: `KindDisk`, `u` and the peer's identity, with up to 16 marks of 8 bytes, oldest first.
It is written only if a peer's reboot was not announced, and only once the cluster has reached version 5. Until then a restart forgets them, as before.

**A shard that did not answer, with nothing to recover.** On three nodes, with one lost, the restarted accuser heeded the copy again. The two were a majority, so `recover` planned nothing, but the shard did not answer in 7 runs of 12.
Why those two logs stalled was not traced. With the marks saved, `recover` refused and named the copy, 8 times of 8.

**Cost.** One more step for the operator when an old disk really is ahead of a running replica. A node before version 5 neither sends the field nor heeds it, so it plans as before.
Restarting an accuser no longer ends a dispute, even over a sound disk that lost syncs; the other nodes' answers or a vouch do. One more sync when a peer owns to a mark that was saved.

**Tests.** `TestBugRecoveryPrefersACopy` takes both ways out, `TestSalvageNamesTheRivalOfADoubtedDisk` has the ranking, and `TestBugRecoveryPrefersAForgottenCopy` and `TestUnownedMarksOutlastARestart` have the restart.
`make sabotage` breaks both fixes.

**Tried, and not kept.** The survey refused beside every disk that was set aside as out of date, and not only as a copy. The first test then passed. But a merely old disk stopped `recover` on two, three and five nodes,
although the plan would not have used it. `TestBugStaleSurvivorBlocksRecovery` and `TestOriginalsThatACopyConvictedAreRecovered` failed. And deleting `CONDEMNED` no longer let a disk count, since a missing reason reads as out of date.

Nor can the coordinator tell from the survey, which has each log's last term, last index and commit index. A copy with a later term and a longer log gives the same three as a sound replica that went on while the survivor lagged.

## The third row, and a copy's table

Each of these was shown on whole nodes in memory, but for the last two, which were shown on the plan alone. No format changes.

| How it showed | Fix | Test |
| --- | --- | --- |
| An original that a copy had removed refused `recover`, also once the copy was stopped. Its advice was to empty its folder. | A removed node leads a recovery if no member is in reach and it has been vouched for since it started. The plan readmits it. The advice says when to keep the folder. | `TestBugRecoveredCopyRemovesAnOriginal`, unchanged, and `TestOriginalsThatACopyRemovedAreRecovered` |
| An original had set its disk aside, and the table had no seat under its name. That disk could never be a keeper. | It counts like a removed node's, and is seated if it is a keeper. | `TestOriginalsThatACopyRebuiltAreRecovered`, `TestSalvageSeatsAKeeperThatTheTableNeverHad` |
| The copies had removed a node. One of them booted among two sound originals, which took its table while its disk was still being checked, and stopped. | A node whose disk is trusted follows no table of a peer whose gossip says that its own is not. | `TestBugBootingCopyHandsOutItsTable` |
| The same with a copy that was moved while it ran. | Nor of a peer that has yet to own to a mark, unless the table is of a later recovery. A disk no longer owns to a skipped number just because the asker is not in its roster. | `TestBugRunningCopyHandsOutItsTable` |
| `recover` took the table from a copy's disk that was set aside. | It refuses if that disk is out of date and the coordinator has a table. A node that has been admitted again offers no such table at all. | `TestBugRecoveryTakesTheTableOfACopy` |
| A running copy had been vouched for among the copies, so it owned to every mark, and became the keeper. | It remembers who named a number that it skipped. While that peer runs it refuses the survey, until a vouch that comes afterwards. | `TestBugRecoveryPrefersAVouchedCopy` |
| A log of a later term won, though it ended before another's commit index. | `recover` refuses, and names both nodes. | `TestSalvageNamesCommittedEntriesThatItWouldDrop` |
| A disk that was set aside as out of date won over one that was only corrupt. | That one is a rival too, where it can be read. | `TestSalvageNamesARivalThatIsSetAsideToo` |

The plan now also lists, as `overwrites`, the members whose replicas give way to the keeper's, and says what that loses if the keeper is a copy.

**Cost.** A table that only an unchecked node has waits for that check, as if the node were down. After a reboot that it missed, a node takes that peer's table a round trip later.
A sound disk that lost syncs may need a second vouch before `recover`. A copy accuses its originals as they do it, so the error cannot say which of the two is the copy.
In one history a later term can lack committed entries too, if its leader never reached a majority. `recover` then refuses as well, until one of the two nodes is stopped.
A removed node that is vouched for can now be recovered during a cut, with the same outcome as a member.

## What is left

**A copy that was recovered by force, or vouched for, still removes the originals** (`make bugs BUGS=copy_hands_out_its_table`). No fix is possible at the originals.
Let two of three machines hang, and the third be restored from a snapshot, vouched for and recovered. When the two wake they have what the originals have here, and hear the same: a table that gives them up, from a disk that skipped their marks.
They are a majority of their own roster, so they must stop, or two clusters would serve for ever. Without the recovery, a vouch is likewise the only thing that lets a restored disk go on, and nothing says on which network it was given.
What can be had is that they delete nothing, and [can be recovered](../../../docs/recovery.md#going-back-to-old-folders).

**`recover` preferred a running copy of which neither a mark nor its log tells.** In the test the copy has owned to the mark, has restarted, which forgets that, and has been vouched for again. [It now refuses](#logs-that-do-not-overlap).
A copy that [outran its original](bug-running-copy-diverges.md#what-is-left) is never accused at all. And where all disks were set aside as out of date, they are still ranked by their terms.

**The logs are compared, as far as they reach.** From cluster version 6 the coordinator asks each replica that would be overwritten, and the keeper, for hashes of the last 16 entries that the former has committed.
If any differs there is no plan, until one of the two nodes is stopped (`TestBugRecoveryPrefersACopyWithOtherEntries`, `TestRecoveryOverwritesAReplicaThatLags`). That costs one more call to each such node.
A first trial with one entry, three runs each on five nodes, shows its limit:

| The keeper | Its payments since | Has the entry | Same term | Same bytes |
| --- | --- | --- | --- | --- |
| a copy | 30 | yes | yes | **no** |
| the same | 1,000 | **no** | | |
| sound, beside a replica that was cut off | 30 or 1,000 | yes | yes | yes |

So terms tell nothing, and bytes tell only while the copy has written little: its log is truncated 32 KiB after all the copies have an entry. The open test makes 500 payments.
Such a copy has a later term and a log that begins after the original's ends, just like a sound replica beside one that needs a snapshot. To refuse then would stop sound recoveries,
and the operator's word that ends that refusal is the one that the open test has already given.

**The way out.** Before `recover`, stop every node whose disk may be a copy. With the copy of the first row stopped, all 11 cents were kept, 9 times of 9.

## Logs that do not overlap

The comparison passed whenever it had nothing to compare, which was a guess that the keeper is sound. It now refuses, and names both nodes. The operator stops the keeper, or passes `--overwrite` with the other's name.
We had thought that a vouch was that word already. It is not: it is given for another reason, before anybody has been told that a replica with committed turns would be dropped.

The rows would tell without asking, since a sound keeper has every turn of the other. We did not compare them: histories expire, and are erased and swept, so each of those would need its own exception, in a new check for a fault that is outside the model.

**Cost.** A sound recovery needs the flag if a running replica is beyond the keeper's log, or has missed a split. One of the drawn stories does. `--old-folders` needs none, since it already gives up whatever differs. With a wrong `--overwrite` the turns are lost, as it says.
`TestRecoveryDoesNotPreferAnUnknownCopy` and `TestRecoveryOverwritesAReplicaBeyondTheLogOnlyIfTold` take the two ways out.

## Attacked: the recovery of removed nodes

By someone who did not write it, in 18 stories on four whole nodes: one is drained, dead or cut off as it is removed, is vouched for before, afterwards or never, and is asked to recover with or without a cut.
A drained node has nothing to keep, and refuses. So does any that sees a member. But **a vouch from before the removal was enough, and the recovered node then served beside the real cluster for ever.**
[Both are fixed](bug-removed-node-recovers-a-second-cluster.md). Beside real processes of 9946fe3, removed originals were recovered with all their cents, twice of twice.
Nor did the new refusals stop a sound recovery: in 40 clusters of five, each with six random cuts under payments and then three disks lost, each plan was made, named what it overwrote, and served.

## Attacked: whose table is believed

By someone who did not write `believes`, and by reading only. No way was found to keep a table from a node for good. One without a table, or with a disk in doubt, believes anyone. Word that a peer is unchecked lapses after 5 s,
and each refusal over a mark asks the peer again. 9946fe3 sends the same stamp on its beats, and has the same question about marks. A node that loses its majority asks every second, whatever it has heard.
`TestBugRecoveredCopyRemovesAnOriginal` has since [gained a second vouch](bug-removed-node-recovers-a-second-cluster.md#a-vouch-from-before-a-forced-removal).

## What held

| Tried | Result |
| --- | --- |
| A merely old disk beside the original, on each size | It is set aside, the plan is made at once, and all 11 cents are kept, 12 times of 12. |
| A copy that was set aside as one, on two nodes, and then a restart of either node, a reboot of the original, or a vouch | `recover` still refuses, and names the folder. |
| `keelhaul vouch` against a disputed copy, on five nodes | The shard restarts from its history, as the error says. |
| A disputed copy that is restarted, on three and five nodes | `recover` still refuses. On five the error is now the one for any disk that cannot be confirmed, which advises a vouch and does not speak of copies. After that vouch the copy wins. |

## The two fixes, attacked

By someone who wrote neither. **The row was written whatever the cluster's version,** against the rule for formats. An earlier program would have left it standing,
and after a second upgrade the node would have asked about marks that were long settled. It now waits for version 5, after which no earlier program starts (`TestUnownedMarksAreHeldBackUntilAllowed`).
The golden folders are of one node, so they have no such row. The stories below were not kept.

| Tried | Result |
| --- | --- |
| 60 clusters of two and three whole nodes, each with 25 steps: kills, power cuts, cuts, vouches, and reboots behind a cut, after which the peer restarts too | No dispute, no disk set aside, no acknowledged turn lost. All were ready 40 s later, and any two of three served. But a question was open at only one start. |
| 80 more, in a build that takes no answer for 20 s, so that questions were open at over 200 starts | The same. |
| 8 of those, held at version 4 | No row is written. |
| An old disk that was vouched for and restarted, whose accuser is then killed or loses power three times, on two and three nodes | It waits, and is not set aside. One vouch ends the dispute, and it does not return when both restart. |
| The same on three nodes, where the third returns with an old disk, and is set aside | The cluster waits for that vouch, as `/readyz` says. So it does if the accuser never restarts. |
| The fixes' tests, and the two expected failures `running_copy_*` | Each came out as it should, 30 times of 30. |

By reading, `4401034`, `8ebcda1` and `4c12670` have no key under `u`. A removed member's row stays, like its mark, with at most 128 bytes.

A second attack, by someone else again, found the last row of the table above, and that **a row which was held back was not written when version 5 came,** but only with the peer's next number.
In 200 random series of 40 boots, answers and restarts, that was the only way to lose a mark. It is now written within 5 s (`TestUnownedMarksAreSavedOnceAllowed`).
