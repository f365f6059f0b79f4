# The Go client attacked, and the leftovers of fixed bugs sorted

By someone who wrote none of it.

## Attacks

| Aim | Result |
| --- | --- |
| f0566ba and fa07731, the turns at handshakes | The two cases that they left [were real](../bugs/clients/bug-batches-queue-for-handshakes.md#the-last-two), with waits of 23 and 142 s. The first is fixed, and the second mostly. |
| The count of batches without a connection | [Broken by a caller's transport](../bugs/clients/bug-late-trace-stops-sender.md), and fixed. |
| "Not applied", by reading all that sends in `client/` | [Broken for a repeat that waited for room](../bugs/clients/bug-repeat-behind-the-head-says-not-applied.md), and fixed. |
| A false answer, broken order or a wait that never ends, with those fixes | Not found in 300 random runs under virtual time, over TLS, of 1,200 messages to 80 actors on 1, 3 or 64 hosts. They mixed lost hosts, proxies that close with and without saying so, slow and hung handshakes, frozen nodes, rejections, lost answers and contexts that end. Every caller had its answer within 8.1 s of the heal. No id was repeated, and no handler failed. The generator is not kept. |
| A failure to connect after `net/http` has sent a request again | Only read. It sends a `POST` again only if none of it was written, so "not applied" is true. |
| Bars, the tie to one cluster, detours, and the changes to watches and histories | Only read, and no fault found. |
| 416c5a1, the watchers' seats | Only read, and no fault found. A connection is now closed twice, and gives up its seat once. TLS can write nothing after a failed write, so no answer is lost that would have arrived. With no limit on files the cap is as it was. |

## Leftovers

Many files on fixed bugs end with what is left. We read those passages, and ran only the ones in the first two rows.

| Verdict | Files |
| --- | --- |
| Broke a promise, and is fixed | [An old stranger at a backup or restore](../bugs/recovery/bug-backup-copies-a-stranger.md), and the handshakes above. |
| Breaks a promise, and is now an open bug with a test | [`unmarked_string_is_retyped`](../bugs/values/bug-unmarked-string-is-retyped.md), [`one_body_outgrows_memory`](../bugs/handlers/bug-one-body-outgrows-memory.md), [`failover_outlasts_on_slow_links`](../bugs/cluster/bug-slow-links-stop-shards.md). |
| Breaks none, as its file now says | [Hosting that moves to and fro](../bugs/cluster/bug-slow-host-sheds-nothing.md), and [the rows that a timer's mail leaves](../bugs/recovery/bug-recovery-repeats-late-mail.md). |
| Is a case of a bug that is listed already | `flawed_repeat_breaks_chain`, of `successor_of_repeat_overtakes`. `wrong_clock_beside_dead_node`, of `two_clocks_after_outage`. `backlogs_use_up_their_memory`, `large_slow_actors`, and those of enums, derived fields and copies name theirs. |
| Is outside what the guarantees assume | A recovery during a cut, a wrong `vouch`, and the return of every disk that had a turn to an earlier state. |
| Is a clear error, or a wait that promise 6 asks for | `convert_skipped`, `hung_message_blocks_its_sender`, `manifest_forfeits_disk`, `salvage_drops_surviving_turns`, `true_disk_waits_for_retired_disk`. |

Two of those verdicts were too kind, and are now the open bugs [`every_disk_goes_back`](../bugs/replication/bug-every-disk-goes-back.md) and [`damaged_log_is_not_replayed`](../bugs/replication/bug-damaged-log-is-not-replayed.md).

Twelve more were known only by reading or from rare runs, and were looked at later:

| Verdict | Files |
| --- | --- |
| Broke a promise, and is fixed | `recovery_forgets_pending_split` left [`silent_voter_commits_a_split`](../bugs/cluster/bug-silent-voter-commits-a-split.md). |
| Breaks a promise, and is now an open bug with a test | `repeating_timer_kills`, `power_cut_forgets_warning` and `cut_loses_news_of_a_hang` left [`untold_death_repeats`](../bugs/handlers/bug-untold-death-repeats.md). `lease_outlasts_suspension` left [`hidden_pause_keeps_lease`](../bugs/cluster/bug-hidden-pause-keeps-lease.md). `binary_views_outgrow_memory` left [`slow_views_outgrow_memory`](../bugs/values/bug-slow-views-outgrow-memory.md). `retired_rows_block_recovery` left [`retired_rows_outgrow_memory`](../bugs/replication/bug-retired-rows-outgrow-memory.md). |
| Breaks none, as its file now says | [`unreachable_replica_counts_as_whole`](../bugs/replication/bug-unreachable-replica-counts-as-whole.md), [`split_changes_host_four_times`](../bugs/cluster/bug-split-changes-host-four-times.md), [`rebuild_waits_at_a_full_disk`](../bugs/replication/bug-rebuild-waits-at-a-full-disk.md). |
| **Not settled.** The README tells of it as suspected and untested | [`snapshot_fills_a_disk`](../bugs/replication/bug-snapshot-fills-a-disk.md), [`compaction_debt_outgrows_memory`](../bugs/replication/bug-compaction-debt-outgrows-memory.md), and what the fix in the first row leaves. |
