# Twelve proofs, checked

## The problem

A study of the 46 known wrong answers ended twelve with a proof that nothing can tell, in five classes, A to E. Seven had no test. This check is by one who wrote none of them.

The standard is that of the last such check: two pasts must leave the same evidence in the test's very case. Evidence on a disk in reach counts, even if no node looks at it, and so does a fact that we could have recorded.
A fix may record, refuse, wait or park. It may not guess, or harm plain use.

**Nine stand, and three fall.** The nine are now in the fault model. None of the three is small to fix, so they are known issues, each with a test. The pasts are argued from the code: only for the decimal does a test compare their bytes.

## Those that stand

| Bug | One past | The other | What stays safe, and its test |
| --- | --- | --- | --- |
| A `gate_misses_changed_methods` | The new methods misread 900 cents as dollars, or drop a listed form. | The old methods were wrong, or the form is meant to be dropped. For a retyped word, version 11 had the new type all along. | An unknown form waits: `TestByMethodsIsReadOnlyUnderItsNameAndFields`. |
| A `decimal_within_methods_loses_its_zeros` | 1.50 was saved. | 1.5 was. The methods write the same bytes. | A save that does not come back equal fails: `TestWhatWouldNotComeBackIsNotSaved`. |
| B `old_backup_lacks_its_releases` | The loss was made up for, and released. | Nobody has looked at it. | It is listed in both: `TestRestoreOfABackupOfVersion11ListsItsLossesReleasedOrNot`, new. |
| B `old_count_of_lost_mail_is_off` | Two numbers went to repeats, which version 11 struck off. | They went to new mail. | The count is shown as unknown: `TestCountThatRestsOnVersion11IsUnknown`. |
| C `earlier_keys_vouch_for_any_site` | Every client has dropped the old `ca.crt`. | One has kept it, and somebody has a node's old files. | No other such authority is made: `TestRotationMakesNoAuthorityWithoutLimits`, new. |
| D `restore_regroups_a_sum_of_beats` | After the backup one beat was charged, under the sum's name. | None was. | The call is held and marked, and the keys of other lost beats are listed: `TestCallForASumOfBeatsIsHeldAfterARestore`, new. |
| D `restore_undoes_an_erasure` | An erasure followed the backup. | None did. | Its id erases again: `TestErasureThatARestoreHasLostCanBeSentAgain`, new. |
| D `recovery_keeps_an_uncommitted_turn` | The survivor's last entry reached nobody. | The lost replicas committed it, and acknowledged it. | The plan counts it in both: `TestPlanCountsTheEntriesThatACutOffHostCouldNotCommit`. |
| E `recovery_during_a_cut_serves_twice` | The others are cut off. | They are dead. | The plan names them and needs consent, and they stop at the heal with their disks kept: `TestSideThatARecoveryGaveUpDuringACutStopsAtTheHeal`, new. |

For all of class D, no call leaves until it is released: `TestNoCallLeavesAfterLostTurnsUntilItIsReleased`.

**One safe behaviour did not hold.** `keys rotate` without `--hosts` followed an authority without limits by another. It now refuses, and says what to type. A rotation that an earlier command has begun can still be finished, since that makes no certificate.
To give the new keys the default limits would have been a guess at the hosts of nodes to come.

### Fixes that we considered, and did not build

| For | The fix | Why not |
| --- | --- | --- |
| Changed methods | Compare the two releases on stored values, or on the program's examples. | A difference may be meant, and methods can differ on a value that was not tried. Two such checks were built before, and harmed sound programs. |
| The decimal | Fail the save. | Every turn that saves 1.50 would fail, though the type's own `Equal` calls the two the same. |
| The decimal | Store the difference beside the bytes. | Those may be a cipher's. |
| The old backup | Show each of its losses as unknown. | The count is right. Only whether it was made up for is unknown, and the manual says to use ids that can be repeated. |
| The keys | Refuse to start with them. | That stops a cluster at its upgrade, and recalls no certificate. |
| The sum | Fire once for each missed beat, always. | This does end it. But a timer of a second would take 86,400 turns after a day's outage, and programs are promised one. |
| The sum | Park each call of a turn with several beats, under a hold. | Those calls are held already, and it would also park those that are rightly made for each beat. |
| The erasure | Write each one to the backups' store too. | Nodes do not know the stores, and an erasure would wait for one. The operator's list is that record. |
| The cut | Ask a witness outside the cluster. | It can be cut off too. The operator is that witness. |

## Those that fall

### B `released_losses_return_with_a_lagging_replica`

The proof says that a replica with the making up and one without have the same list. That is true of the receiver's replica. But the sender's shard survives in the test, and could have been told of the release.

**The fix.** Before a release strikes a loss, the sender notes the loss's numbers as released, with the receiver's position and token. A later scan compares. A receiver that has that turn has all that it had at the release, so the loss stays off the list.
One that lacks it may or may not have the making up, so its loss is listed as released before, which is true in both pasts. Only if both ends go back is nothing left to tell.

**Why not now.** It needs a new row, a second shard in each release, a field in the API and the audit's model of all three.

### D `bad_block_drops_its_neighbours_turns`

The proof covers the turn in the gap. It does not cover the others: in the new test the damaged disk's log has every write to three other slices of the block, its trail shows that the gap left them alone, and they are dropped.

**The fix.** `savedTrail.bridge` judges an unreadable range as a whole. Cut the range at the slices that the gap wrote, and replay each part that has a bridge. To save an actor that shares a slice with the lost turn, the trail must record actors.

**Why not now.** Each part becomes a shard for good, and past 65 parts a plan falls back to one replica, which would lose more than today. So the replay must first be able to leave slices out within one shard.

### E `diverged_replica_hosts`

The proof says that a corrupted row looks sound until it is compared. But two sound replicas are in reach, and nothing compares. In the new test the replica takes the lead and passes a read's barrier.

**The fix.** A host that loads a row asks one other replica for its hash, along with the barrier, and a turn carries the hash of the state that it read. Or the host that writes a row gives it a checksum which is stored with it. That is cheaper, and finds a changed row, but not a missing or an old one.
To compare a whole shard before hosting it would take 45 minutes for each GiB, against the promised 15 s.

**Why not now.** The first adds a read on a second disk to each cold read, and its cost is unmeasured. The second changes the format of every row.
What would remain is a value that changes in the host's memory before it is hashed. That is a node that lies, which the fault model rules out.

## What the last two have in common

Part of each has a proof: the turn in the gap, and memory that lies. A test of the very case showed that the known issue was about the other part.
