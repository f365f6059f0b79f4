# A forced recovery still prefers a copy that is not known for one

The first two rows below are fixed, and the third is open. It is what [the refusal to plan beside a copy](bug-recovery-keeps-a-copy.md) leaves.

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
`make sabotage` breaks both fixes. For the third row, `TestBugRecoveredCopyRemovesAnOriginal` is expected to fail: `make bugs BUGS=recovery_prefers_a_copy`.

**Tried, and not kept.** The survey refused beside every disk that was set aside as out of date, and not only as a copy. The first test then passed. But a merely old disk stopped `recover` on two, three and five nodes,
although the plan would not have used it. `TestBugStaleSurvivorBlocksRecovery` and `TestOriginalsThatACopyConvictedAreRecovered` failed. And deleting `CONDEMNED` no longer let a disk count, since a missing reason reads as out of date.

Nor can the coordinator tell from the survey, which has each log's last term, last index and commit index. A copy with a later term and a longer log gives the same three as a sound replica that went on while the survivor lagged.

**What is left.** The third row, and [a running copy that nobody accuses](bug-running-copy-diverges.md#what-is-left). Where no replica of a shard runs, disks that were set aside are still ranked by their terms.
A table is still taken from a copy if its version is higher, and then an original's replica may not count at all. Not built:

- Take no table from a peer that has marks which it has not owned to. A node that was given up must still learn of that after a real recovery.
- Compare the logs at the survivor's commit index. That takes a new question, needs the entry to be still in the log, and misses histories that have the same term there.

**The way out.** Before `recover`, stop every node whose disk may be a copy. With the copy of the first row stopped, all 11 cents were kept, 9 times of 9. Never let a copy that was recovered meet the originals.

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
