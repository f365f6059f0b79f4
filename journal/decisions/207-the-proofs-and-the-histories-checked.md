# The proofs and the histories, checked

This is a check by someone who wrote neither the proofs nor [the histories](194-every-recovery-founds-a-history.md).

## The proofs

Each proof says that two pasts leave the nodes the same evidence. We read the test of every open bug that loses data or answers wrongly, and asked whether that holds in the test's very case.
Evidence on a disk in reach counts, even if no node looks at it today. Those that stand are now [the fault model](../../docs/guarantees.md#the-fault-model), and keep their tests in `test/bugs/open/limits.txt`.

| Bug | Verdict | The other past, or the evidence |
| --- | --- | --- |
| An unnamed call, released unseen | Stands | The disks are the same whether or not the lost turn called. A key that ignored the request would mend this test, and drop a call that is truly another. |
| `abandoned_recovery_answers_until_it_meets` | Stands | The operator still wants that side. To wait at boot only moves the window. |
| `every_disk_goes_back` | Stands | A power cut at the moment of the snapshots. |
| `reverted_without_a_witness` | Stands | A pause. |
| `copy_from_one_node_alone` | Stands | A cluster of one that lost power. |
| `running_copy_at_the_same_address` | Stands | The two "originals" were reverted with their memory, and the "copy" is the true one. The events are the same, and only the labels differ. The disks are kept. |
| `running_copy_outruns_its_original`, where the original was away | Stands, as `running_copy_meets_no_witness` | The copies were the cluster. |
| The same, in its three other tests | **Falls** | Two running replicas have committed different entries, and go on with "real" and "staging". No sound past leaves that. A hash of the log would show it. |
| `recovery_prefers_a_copy` | **Falls** | The logs do not overlap, but the original has committed turns whose ids the copy lacks. A sound replica that is ahead has them all. It also takes a wrong `vouch`. |
| `copy_hands_out_its_table` | **Falls** | The other past was an old folder that is vouched for on purpose, which is now a `recover`. The copy knows that it skipped the original's marks, and a wrong `vouch` overrules that. |
| `unknown_recovery_outranks_tokens` | Stands | The two recoveries came in the other order. It did not cover two that had met: see below. |
| `log_beyond_a_gap_is_not_replayed` | **Falls** | The proof is for turns in the gap. In the test the log has every turn of the bad block. Only our format [cannot show that the gap is harmless](../bugs/replication/bug-log-beyond-a-gap-is-not-replayed.md). |
| `old_receipt_knows_64_bits` | Stands | The other body came first. |
| `successor_of_repeat_overtakes` | Stands, all four ways | A sender that has sent no Z. |
| `most_clocks_ahead_fire_early` | Stands | All three clocks were a day behind, and two were corrected. The test's timer is set for a date. |
| `slow_answers_move_now` | Stands | The test holds one result against both pasts. |
| `old_value_is_misread`, 2 test files | Stands, as `unmarked_value_is_misread` | Another type wrote the same bytes. To refuse them all would break every old folder. |
| The same, its 23 others | **No proof** | Those values have stamps, and none is claimed. |
| `status_overcounts_unavailable` | **No proof** | A call to each waiting node would be exact. It only errs towards caution. |
| `skipped_sum_of_beats_loses_later_ones` | Not checked | It was listed during this check, with no proof. |

None of those that fell is small to fix, so they stay open. The proofs for waits (`hidden_pause_keeps_lease`, and by their argument alone `two_clocks_after_outage`, `reboot_on_three_nodes` and the three of majorities) stand too.
They give no wrong answer, and stay among the known issues.

Of the other proofs for stored values, the two that end in a refusal stand. That for changed methods under `ByMethods` proves less than it says: the bytes of one sample would show its two swapped fields,
and to refuse the sound rename as well would cost only a new form name. It holds for methods that differ on a value which nobody has tried.

## The histories, on real processes

Three to six nodes with six shards, each in a network namespace of its own, cut with nft, on a busy machine. Clients paid 16 actors, and we compared every acknowledgement with the histories afterwards. The runs took 20 minutes in all, side by side.

| Story | Runs | Result |
| --- | --- | --- |
| Recoveries on both sides of a cut, a heal, an empty node, restarts, and then each side chosen in turn | 2, with 6 choices | The last send to be acknowledged began 0.2 s after the heal. Each side kept all its turns, but for a shard that its plan called empty, and had none of the other's. No disk was set aside. **Finds 2 and 3.** |
| A recovery, repeated and then abandoned | 3 | One `recover` undid it. **Finds 1 and 4.** |
| `recover --old-folders`, with a node killed within 100 ms of the confirmation in 11 | 13 | Three kills cut the command off. Two of those needed it again. The returning node stopped, and kept its disk. |
| Two restores of one backup, beside the living original | 2 | The clusters stayed apart. **Find 3.** |
| `recover --tokens-above` under load, with a node killed, paused or cut off | 32 | Nothing was lost, and no send after the command had a low token. In the first 12 the fault came too late to interrupt it, so the others had it within 9 ms. |
| A power cut, an old copy that a peer knows of, and `vouch --all`, with `disks-never-restored` and without | 3 each | The copy was left out and rebuilt. Nothing was lost. |
| A wrong `vouch --all` for two old folders, and then the true disk returns | 1 | The true disk is set aside with the 32 turns that only it has, and the cluster goes on without them. |
| Feed cursors from a lost or rival history | in all of the first four | 410 each time. |

### Finds

1. **Tokens fell when a side was chosen,** from 8.0e15 to 5.4e15. The rival had had `--tokens-above`, and the plan gave it up by name without asking for its floor. A greeting now carries the floor, and a saved meeting keeps it. `TestChosenSideHasTokensAboveItsRivals`
2. **Two rivals gave the same token to different turns,** so 7 of 18 watches that named their last token went on from a lost turn. They were recovered in the same second, but it is certain whenever both floors are ahead of the date.
   A floor is now raised by 19 bits of its history's random id. That leaves a chance of one in 500,000 for each pair of fences. `TestRivalsWithOneFloorShareNoToken`
3. **A watch after a read went on from a lost position,** 6 times of 6 after a second restore of one backup: both clusters counted 64 recoveries. A shard that has had any now tells the second of its floor instead.
   That fits the field that the clients already send back, which a history's id would not. The price is that a recovery of other shards also ends such a watch, if it has no token. `TestWatchAfterARivalsReadExpires`
4. The manual said that an abandoned recovery answers until it meets the cluster. If it gave the cluster's nodes up, it goes on answering, and only they stop. That is by design, and the manual now says it.

All three tests failed before the fixes, and the same stories then passed on real processes. `TestBugWatchWithoutATokenSkipsTurns` now takes the count from a read, where it had a 1.

**Left as it is.** With the Kubernetes manifest's probe, two of three nodes are not ready after a power cut until `vouch --all`. Nor would they be with the plain one, since no shard is available.
With `disks-never-restored` both passed the probe unaided. And an empty node that joins two stopped histories advises checking `--advertise`, and does not speak of them.

**Not tried.** Calls and mail across these stories, upgrades during a recovery, keys and TLS, reverted virtual machines, or more than six nodes.
