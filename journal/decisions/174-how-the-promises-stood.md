# 174. How the promises stood, up to cluster version 6

This was part of [the list of promises](../../test/record/PROMISES.md), which has their words and their present states.

**Each row has two states.** The first is that of commit 4401034, before the bugs that it names were worked on. Of the first 109 promises,
37 held there, 68 were broken, and 4 were not checked. The second is that of commit f9e6931, from [a shorter check](152-the-promises-checked-again.md).
Of all 126, 78 held, 32 are broken, 11 were partly checked, and 5 were not checked.

**Where a row's bugs have changed since, a note *At f6f7255* follows its second state.** By the open bugs of that commit, 28 promises are broken.
Nine that were broken at f9e6931 or later have no open bug now: P21, P28, P32, P34, P46, P61, P70, P96 and P100. That is less than *held*, since not every check of those rows was run again.
[A broad check](160-the-promises-checked-after-the-last-fixes.md), of f6f7255, says what was run and what it found.
The same bugs were open at 4c12670. [A check of that commit](162-the-promises-checked-where-they-were-least-tried.md) played what had been left out, and led to one more, `most_clocks_ahead_fire_early`. Notes *At 4c12670* say what it adds to a row.

**Notes *At a8349d6* come next. By the open bugs of that commit, 29 promises are broken:** P5, P6, P8, P9, P13, P15, P19, P21, P22, P24, P26, P27, P29, P30, P33, P35, P40, P45, P51,
P67, P68, P72, P73, P84, P85, P93, P94, P100 and P124. Of the 28, P44 and P49 have no open bug now, and bugs that were opened since break P21, P72 and P100.
[The check of that commit](165-the-promises-checked-at-version-5.md) says what was run and what it found.
One open bug broke no row: `node_vouches_for_any_site`. Nor did `split_changes_host_four_times`, which is fixed.

Notes *At 9946fe3* are from [a check of what that one left out](166-the-rest-of-the-promises-checked-at-version-5.md), and from [the drills](171-the-drills-on-300-processes-at-version-5.md).
Notes *At 98f0be2* come from that commit's open bugs, not from a run. By them 31 promises were broken: the 29, and P28 and P82.

**Notes *At 6d7126f* are the latest, and likewise come from its 48 open bugs, one of which got its test just afterwards. By them 39 of the 126 promises are broken:**
P3, P5, P6, P8, P9, P13, P15, P19, P21, P22, P24, P25, P26, P27, P28, P29, P30, P32, P33, P35,
P39, P40, P41, P45, P46, P49, P51, P67, P68, P72, P73, P78, P82, P84, P85, P93, P94, P100 and P124.
Those are the 31, and P3, P25, P32, P39, P41, P46, P49 and P78. Two open bugs break no row: `node_vouches_for_any_site` and `silent_proxy_delays_sends`.
The README's known issues say which bugs are open now.

**[The last check](172-the-promises-checked-at-version-6.md) was of b61316bd, after the last fix, and found no wrong answer and nothing lost.** All 30 of the recorder's runs held. 3 of the audit's 18 plans failed,
all for late answers (P51). It changed no row's state, and the same 48 bugs were open. It does not provoke their wrong answers, and says what else it left out.

## The states

- **held**: every check in its row was run and found nothing against it, and no reproduction breaks it.
- **BROKEN**: the reproductions that are named break it. The other checks in such a row mostly pass, so they are no proof of a fix.
  The promise holds again when its reproductions and those checks all pass.
- **partly checked**: what was run found nothing against it, but not every check in its row was run.
- **not checked**: the row says why. At f9e6931, where it does not, there was no time.

At f9e6931, a row that an open bug touches is BROKEN, even if the bug was found just after that commit or has been fixed since, and whatever else passed. *Passed* names the kinds of check in the row that were run and found nothing;
*record* means the runs that the journal lists, which are not all of `runs.txt`. A *first case* is the reproduction that first showed a bug, as it was written for 4401034.
An audit plan that failed only `deadline` counts against P51, and as passed for the others.
*Not shown* names the checks that were not run, or gave no verdict.

### Exactly once

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P1 | BROKEN: `id_forgotten_after_retention`, `after_expired_id`, `padded_id_applies_twice`, `binary_state_shares_buffer`, `unmarshaler_shares_host_bytes`. The documents admit the first; the brief names no time limit. | held. Passed: record, first cases. |
| P2 | held | held. Passed: record, edges. |
| P3 | BROKEN: `padded_id_applies_twice` | held. Passed: record, edges, first case. **At 6d7126f:** BROKEN: `old_receipt_knows_64_bits`. |
| P4 | held. Seen with a retention of 14 s, not 7 days. | held. Passed: audit. **At 9946fe3:** held. Passed: audit `retention`. |
| P5 | held | BROKEN: `recovery_repeats_untraced_mail`. Passed: record, audit. |
| P6 | BROKEN: `fee_never_charged`, `restore_pays_twice`, `padded_id_applies_twice` | BROKEN: `restore_changes_request`, `recovery_repeats_untraced_mail`. Passed: record, first cases. |
| P7 | BROKEN: `unmarshaler_shares_host_bytes` | held. Passed: record, edges, first case. |

### Saving and reading

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P8 | BROKEN: `kill_parks_large_handler`, `sandbox_lacks_service`, `suspect_call_never_acquitted`, `kill_after_move_ends_shard`. In these a kill stops sound work for good. The recorder saw no wrong answer. | BROKEN: `four_kills_bar_a_message`, `kills_fail_a_sound_call`. Passed: record, first cases. **At f6f7255:** BROKEN: `four_kills_bar_a_message`, `snapshot_fills_a_disk`. Fixed: `kills_fail_a_sound_call`. **At a8349d6:** BROKEN: `four_kills_bar_a_message`, `two_kills_bar_a_handler`. Fixed: `snapshot_fills_a_disk`. **At 98f0be2:** BROKEN: `four_kills_bar_a_message`, `handler_hangs_in_every_sandbox`, which is what is left of `two_kills_bar_a_handler`. **At 6d7126f:** also broken by `second_node_dies_as_it_joins`. |
| P9 | BROKEN: `last_sync_is_told_to_nobody`, `witness_forgets_in_a_power_cut`, `snapshot_during_a_cut`, `copy_from_one_node`, `most_disks_old`, `running_node_is_never_checked`, `lone_node_forgets_its_tail`, `spoiled_sector_takes_acknowledged_turn`, `returning_node_deletes_last_copy`, `given_up_disk_is_deleted`, `given_up_nodes_revive_the_old_group`, `mixed_builds`, `binary_state_shares_buffer`, `unmarshaler_shares_host_bytes` | BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`. Passed: record, first cases. **At f6f7255:** BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`, `running_copy_diverges`. **At a8349d6:** BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`, `running_copy_outruns_its_original`, `recovery_prefers_a_copy`. Fixed: `running_copy_diverges`. **At 98f0be2:** also broken by `copy_hands_out_its_table`. **At 6d7126f:** also broken by `damaged_log_is_not_replayed`, `every_disk_goes_back`, `recovered_on_both_sides`. |
| P10 | held. By tests only: a kill loses no unsynced write. | held. Passed: tests. |
| P11 | BROKEN: `spoiled_sector_takes_acknowledged_turn` | held. Passed: record, first case. |
| P12 | held | held. Passed: record, tests. |
| P13 | BROKEN: `copy_from_one_node`, `most_disks_old`, `twins_share_a_cluster` | BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`. Passed: record, first cases. **At f6f7255:** BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`, `running_copy_diverges`. **At a8349d6:** BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`, `running_copy_outruns_its_original`. Fixed: `running_copy_diverges`. **At 98f0be2:** also broken by `copy_hands_out_its_table`. **At 6d7126f:** also broken by `every_disk_goes_back`, `recovered_on_both_sides`. |

### One history

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P14 | held | held. Passed: record, tests. |
| P15 | BROKEN: `copy_from_one_node`, `snapshot_during_a_cut`, `most_disks_old`, `twins_share_a_cluster`, `given_up_nodes_revive_the_old_group` | BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`. Passed: record, first cases. **At f6f7255:** BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`, `running_copy_diverges`. **At a8349d6:** BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`, `running_copy_outruns_its_original`. Fixed: `running_copy_diverges`. **At 98f0be2:** also broken by `copy_hands_out_its_table`. **At 6d7126f:** also broken by `every_disk_goes_back`, `recovered_on_both_sides`. |
| P16 | held | held. Passed: record. |
| P17 | BROKEN: `snapshot_during_a_cut`. That takes an old disk as well. Splits alone broke nothing, on up to seven nodes. | held. Passed: record, first case. |

### Order and timers

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P18 | held | held. Passed: record, audit. |
| P19 | BROKEN: `after_repeated_id`, `after_expired_id`. The documents admit the first; the brief does not. | BROKEN: `successor_of_repeat_overtakes`. Passed: record, edges, first cases. |
| P20 | BROKEN: `kill_parks_large_handler` | held. Passed: record, first case. |
| P21 | BROKEN: `clock_ahead_fires_early`. The documents admit this for a wrong clock; the brief does not. | BROKEN: `slow_answer_hides_clock_error`. Passed: record, first case. **At f6f7255:** no open bug. Fixed: `slow_answer_hides_clock_error`. **At 4c12670:** passed with two clocks of three wrong, an hour each way or both 20 s behind (seed 603). With four of seven an hour ahead, timers fired early, once each (seed 609). BROKEN: `most_clocks_ahead_fire_early`. **At a8349d6:** BROKEN: `most_clocks_ahead_fire_early`, `slow_answers_move_now`. |
| P22 | BROKEN: `workspace_stall`, `rejecting_cut_has_no_detour`, `sandbox_retries_hold_actor`, `stranded_mail_throttles_others` | BROKEN: `two_clocks_after_outage`, `stranded_mail_throttles_others`. Passed: record, first cases. **At f6f7255:** BROKEN: `two_clocks_after_outage`, `large_actor_waits_for_its_like`, `slow_receivers_delay_their_kind`, `large_write_waits_behind_small_ones`. Fixed: `stranded_mail_throttles_others`. |
| P23 | BROKEN: `clock_step_silences_beat` | held. Passed: audit, first case. |
| P24 | BROKEN: `large_slow_actors`, `slow_actor_holds_call_slots`, `stranded_mail_throttles_others` | BROKEN: `large_slow_actors`, `stranded_mail_throttles_others`, `large_actor_waits_for_its_like`. Passed: the present test of `slow_actor_holds_call_slots`. Not shown: audit `slow-actors`. **At f6f7255:** BROKEN: `large_actor_waits_for_its_like`, `slow_receivers_delay_their_kind`, `large_write_waits_behind_small_ones`. Fixed: `large_slow_actors`, `stranded_mail_throttles_others`. **At 9946fe3:** still BROKEN. Passed: audit `slow-actors`. |

### Minorities, and the 15 seconds

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P25 | BROKEN: `both_sides_hold_the_lease` | held. Passed: record, edges, first case. **At 6d7126f:** BROKEN: `hidden_pause_keeps_lease`. |
| P26 | BROKEN: `dead_host_is_never_forgotten`, `host_that_keeps_pausing`, `removed_replica_blocks_election`, `successor_replays_backlog`, `reboot_on_three_nodes`. The documents admit the last; the brief does not. | BROKEN: `reboot_on_three_nodes`. Passed: first cases. In seed 11 a Go client waited 20.3 s on starved cores, and 11.4 s on quieter ones. **At 98f0be2:** also broken by `failover_outlasts_on_slow_links`. |
| P27 | BROKEN: `split_strands_actors`, `restart_on_a_bare_majority`. The documents admit both; the brief does not. | BROKEN: `split_strands_actors`. Passed: record, first case. **At f6f7255:** BROKEN: `split_strands_actors`, `overload_outlasts_heal`. |
| P28 | BROKEN: `large_packets_stall_shard`, `slow_links_stop_shards`, `rejecting_cut_has_no_detour`, `stale_split_recurses`, `go_client_waits_behind_bad_links` | BROKEN: `go_client_waits_behind_bad_links`. Passed: first cases. The recorder saw it missed. **At f6f7255:** no open bug. Fixed: `go_client_waits_behind_bad_links`. **At 98f0be2:** BROKEN: `failover_outlasts_on_slow_links`. |
| P29 | BROKEN: `heal_with_backlog` | BROKEN: `heal_with_backlog`. The recorder saw it missed. **At f6f7255:** BROKEN: `heal_with_backlog`, `overload_outlasts_heal`. **At 9946fe3:** still BROKEN. A drill of 32 nodes on overloaded cores took 37.9 s. |
| P30 | BROKEN: `one_machine_stops_cluster`, `zone_lost_during_move`, `healthy_with_majority_on_one_machine` | BROKEN: `one_machine_stops_cluster`, `machine_with_most_nodes_stops_cluster`. Passed: first cases. Not shown: audit `six-zoned`, `two-zones`. **At 4c12670:** still BROKEN. Passed: audit `two-zones`. **At 9946fe3:** still BROKEN. Passed: audit `six-zoned`, `two-zones`. |
| P31 | held | partly checked. Passed: record, edges. Not shown: audit `rolling`. |

### Disks

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P32 | held | BROKEN: `retired_rows_outgrow_a_frame`. Passed: record. Not shown: audit `three-restarting`. **At f6f7255:** no open bug. Fixed: `retired_rows_outgrow_a_frame`. **At 6d7126f:** BROKEN: `second_node_dies_as_it_joins`. |
| P33 | BROKEN: `copy_from_one_node`, `most_disks_old`, `snapshot_during_a_cut`, `last_sync_is_told_to_nobody`, `witness_forgets_in_a_power_cut`, `running_node_is_never_checked`. The documents admit some of these windows; the brief admits none. | BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`. Passed: record, edges, first cases. **At f6f7255:** BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`, `running_copy_diverges`. **At a8349d6:** BROKEN: `reverted_without_a_witness`, `copy_from_one_node_alone`, `running_copy_outruns_its_original`. Fixed: `running_copy_diverges`. **At 6d7126f:** also broken by `every_disk_goes_back`. |
| P34 | BROKEN: `node_that_missed_growth_waits_for_ever`, `refused_starts_brick_the_disk`, `kill_after_move_ends_shard` | BROKEN: `true_disk_waits_for_retired_disk`. Passed: record, edges, first cases. **At f6f7255:** no open bug. Fixed: `true_disk_waits_for_retired_disk`. |
| P35 | BROKEN: `failed_stat_sets_a_sound_disk_aside`, `lone_node_forgets_its_tail` | held. Passed: audit, first cases. **At f6f7255:** BROKEN: `running_copy_at_the_same_address`. |
| P36 | BROKEN: `full_disk_eats_the_room_that_is_made` | held. Passed: audit, tests, first case. |
| P37 | BROKEN: `hung_reads_keep_the_shards` | held. Passed: record, first case. |
| P38 | BROKEN: `given_up_disk_is_deleted`, `options_file_forfeits_disk`, `failed_stat_sets_a_sound_disk_aside`, `stale_survivor_blocks_recovery` | held. Passed: first cases. |
| P39 | BROKEN: `most_disks_old`, `returning_node_deletes_last_copy` | held. Passed: audit, first cases. **At 6d7126f:** BROKEN: `every_disk_goes_back`, which restarts it stale, as `most_disks_old` did. |
| P40 | BROKEN: `dropped_voter_cannot_be_recovered`, `recovery_with_unheard_split`, `remnant_lost_in_power_cut`, `stale_survivor_blocks_recovery`, `kill_after_move_ends_shard` | BROKEN: `recovery_repeats_untraced_mail`, `restore_repeats_beats`. Passed: audit, first cases. **At a8349d6:** BROKEN: `recovery_repeats_untraced_mail`, `restore_repeats_beats`, `recovery_prefers_a_copy`. |
| P41 | BROKEN: `given_up_nodes_revive_the_old_group` | held. Passed: audit, first case. **At 6d7126f:** BROKEN: `recovered_on_both_sides`. |
| P42 | BROKEN: `log_outgrows_segments` | held. Passed: first case. |

### Running a cluster

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P43 | held | held. Passed: edges. |
| P44 | BROKEN: `copy_never_catches_up` | held. Passed: audit, first case. **At f6f7255:** BROKEN: `rebuild_waits_at_a_full_disk`. **At a8349d6:** no open bug. Fixed: `rebuild_waits_at_a_full_disk`. |
| P45 | BROKEN: `copies_take_over_the_original`, `twins_share_a_cluster` | held. Passed: edges, first cases. **At f6f7255:** BROKEN: `running_copy_at_the_same_address`. **At 98f0be2:** also broken by `copy_hands_out_its_table`. |
| P46 | BROKEN: `unreachable_newcomers_stop_the_cluster`, `copy_never_catches_up`, `kill_after_move_ends_shard`, `dropped_voter_cannot_be_recovered`, `stale_split_recurses` | BROKEN: `retired_rows_outgrow_a_frame`. Passed: record, audit, first cases. **At f6f7255:** no open bug. Fixed: `retired_rows_outgrow_a_frame`. **At 6d7126f:** BROKEN: `second_node_dies_as_it_joins`. |
| P47 | held | held. Passed: record, edges, audit, tests. |
| P48 | BROKEN: `healthy_with_majority_on_one_machine`, `snapshot_ends_doubt`, `unreachable_replica_counts_as_whole` | partly checked. Passed: edges, first cases. Not shown: audit `rolling`. |
| P49 | held | partly checked. Passed: tests. Not shown: audit `slow-host`. **At f6f7255:** BROKEN: `slow_host_sheds_nothing`. **At a8349d6:** no open bug. Fixed: `slow_host_sheds_nothing`. **At 9946fe3:** no open bug. Passed: audit `slow-host`. **At 6d7126f:** BROKEN: `returned_shard_stays`. |

### The HTTP API

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P50 | held | held. Passed: record, edges. |
| P51 | BROKEN: `late_answers` | BROKEN: `late_answers`. The recorder saw it missed. **At 4c12670:** still BROKEN. The recorder and the audit saw it missed. **At 9946fe3:** still BROKEN. The recorder and the audit saw it missed; some of what the audit counts is its own delay. |
| P52 | held | partly checked. Passed: edges. Not shown: audit `contract`. |
| P53 | BROKEN: `misspelt_field_is_applied`. actors.md says that unknown fields are ignored, so the two pages disagree. | held. Passed: edges, first case. |
| P54 | held | held. Passed: edges. |
| P55 | held | partly checked. Passed: tests. Not shown: audit `large`. |
| P56 | held | held. Passed: record, edges. |
| P57 | held | held. Passed: record, edges. |
| P58 | held | held. Passed: edges, audit. |
| P59 | held | held. Passed: record, edges. |
| P60 | BROKEN: `quiet_watch_is_late`. By 100 ms. | held. Passed: edges, first case. |
| P61 | held | not checked. **At f6f7255:** no open bug. Found and fixed since: `stalled_watcher_keeps_its_seat`, `watchers_take_all_connections`. **At 4c12670:** held. Passed: audit `watchers-2gib`. The plan `watchers` needs more open files than we had, and failed. **At 9946fe3:** held. Passed: audit `watchers-2gib`. The default limit is still not shown. |
| P62 | BROKEN: `failed_accept` | held. Passed: edges, first case. |

### Writing actors

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P63 | BROKEN: `message_of_two_types` | held. Passed: audit, first case. |
| P64 | BROKEN: `suspect_call_never_acquitted`, `sandbox_lacks_service` | held. Passed: edges, audit, first cases. |
| P65 | held | held. Passed: audit. |
| P66 | BROKEN: `message_of_two_types` | held. Passed: tests, first case. |
| P67 | BROKEN: `marshaler_with_clock`, `binary_state_shares_buffer`, `unmarshaler_shares_host_bytes` | BROKEN: `nested_derived_field_stops_actor`, `derived_field_in_form_stops_actor`. Passed: first cases. **At f6f7255:** BROKEN: `derived_field_in_form_stops_actor`, `save_probe_hangs`. Fixed: `nested_derived_field_stops_actor`. |
| P68 | BROKEN: `convert_skipped`, `convert_misses_client_body`, `marshaler_drops_zero`, `unmarshaler_only` | BROKEN: `many_kinds_hide_a_field`, `lenient_enum_passes_for_derived`. Passed: audit, first cases. **At f6f7255:** BROKEN: `lenient_enum_passes_for_derived`, `binary_enum_passes_for_derived`. Fixed: `many_kinds_hide_a_field`. **At 98f0be2:** also broken by `unmarked_string_is_retyped`. |
| P69 | held | held. Passed: audit. |
| P70 | BROKEN: `parked_retries_stop_actor`, `stranded_mail_throttles_others` | BROKEN: `stranded_mail_throttles_others`. Passed: audit, first case. **At f6f7255:** no open bug. Fixed: `stranded_mail_throttles_others`. |
| P71 | BROKEN: `one_hang_bars_message`, `hung_bars_sound_messages`, `sandbox_holds_actor`, `sandbox_retries_hold_actor`, `workspace_stall` | held. Passed: audit, first cases. |
| P72 | BROKEN: `crash_of_two_calls`, `repeating_timer_kills` | held. Passed: audit, first cases. **At a8349d6:** BROKEN: `each_message_kills_one_node`. **At 98f0be2:** BROKEN: `handler_hangs_in_every_sandbox`, which is what is left of `each_message_kills_one_node`. **At 6d7126f:** also broken by `untold_death_repeats`. |
| P73 | BROKEN: `kill_parks_large_handler`, `sandbox_lacks_service` | BROKEN: `four_kills_bar_a_message`, `kills_fail_a_sound_call`. Passed: audit, first cases. **At f6f7255:** BROKEN: `four_kills_bar_a_message`. Fixed: `kills_fail_a_sound_call`. **At a8349d6:** BROKEN: `four_kills_bar_a_message`, `two_kills_bar_a_handler`. **At 98f0be2:** BROKEN: `four_kills_bar_a_message`, `handler_hangs_in_every_sandbox`, which is what is left of `two_kills_bar_a_handler`. |
| P74 | BROKEN: `long_reply_passes` | held. Passed: tests, first case. |

### The client libraries

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P75 | BROKEN: `reused_address_takes_sends` | held. Passed: record, audit, first case. |
| P76 | BROKEN: `repeat_behind_the_head_says_not_applied`, `proxy_timeout_is_not_applied`, `python_error_hides_unknown` | held. Passed: record, audit, first cases. |
| P77 | BROKEN: `python_threads_overtake`. The Go client kept its order in every run. | held. Passed: record, audit, first case. |
| P78 | BROKEN: `slow_uplink_sends_for_ever`, `history_never_ends` | held. Passed: audit, first cases. In seed 11 a Go client waited 20.3 s on starved cores, and 11.4 s on quieter ones. **At 6d7126f:** BROKEN: `far_client_never_connects`. |
| P79 | BROKEN: `slow_failure_is_never_told` | held. Passed: tests, first case. |
| P80 | BROKEN: `breaker_stays_open_for_good`, `stuck_actors_hold_up_their_shard` | held. Passed: first cases. |
| P81 | BROKEN: `token_rotation_ends_watches` | held. Passed: first case. |

### Overload and hostile input

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P82 | BROKEN: `padded_bodies`, `stranger_memory`, `unread_metrics`, `applies_outgrow_memory`, `large_timers_outgrow_memory`, `scans_outgrow_memory`, `unchanged_states_fill_an_entry` | partly checked. Passed: record, first cases. Not shown: audit `flood`, `flood-large`. **At 9946fe3:** passed: record, audit `flood-large`. **At 98f0be2:** BROKEN: `one_body_outgrows_memory`. **At 6d7126f:** also broken by `slow_views_outgrow_memory`, `retired_rows_outgrow_memory`. |
| P83 | held | partly checked. Passed: tests. Not shown: audit `contract`, `flood`, `flood-large`. **At 9946fe3:** partly checked. Passed: audit `contract`, `flood-large`. |
| P84 | BROKEN: `unread_answers` | BROKEN: `one_token_fills_the_disk`. Passed: tests, first case. Not shown: audit `flood`. **At f6f7255:** BROKEN: `one_sender_uses_up_the_room`, `light_caller_refused`. Fixed: `one_token_fills_the_disk`. |
| P85 | BROKEN: `workspace_stall`, `fee_never_charged`, `crash_of_two_calls`, `repeating_timer_kills` | BROKEN: `runaway_mail_fills_disks`, `one_token_fills_the_disk`. Passed: audit, first cases. Not shown: audit `hostile-bytes`. **At f6f7255:** BROKEN: `one_sender_uses_up_the_room`. Fixed: `runaway_mail_fills_disks`, `one_token_fills_the_disk`. **At a8349d6:** BROKEN: `one_sender_uses_up_the_room`, `each_message_kills_one_node`. **At 98f0be2:** BROKEN: `one_sender_uses_up_the_room`, `handler_hangs_in_every_sandbox`. **At 6d7126f:** also broken by `untold_death_repeats`. |

### Security

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P86 | held | held. Passed: edges. |
| P87 | held | partly checked. Passed: edges. Not shown: audit `secure`. |
| P88 | BROKEN: `lost_revocation`, `revoked_watcher`, `revoked_connections` | held. Passed: edges, first cases. |
| P89 | held | partly checked. Passed: edges. Not shown: audit `secure`. |
| P90 | held | held. Passed: tests. |
| P91 | BROKEN: `strangers_keep_their_places`, `stranger_memory` | held. Passed: record, tests, first cases. |
| P92 | held | held. Passed: edges, tests. |

### Backups and upgrades

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P93 | held. Against a folder and a stand-in for S3, not Amazon's. | BROKEN: `restore_repeats_beats`. Passed: edges, audit. Not shown: audit `backup-s3`. |
| P94 | BROKEN: `restore_pays_twice` | BROKEN: `restore_changes_request`. Passed: edges, first case. |
| P95 | held | held. Passed: edges, audit. |
| P96 | BROKEN: `marshaler_drops_zero`, `unmarshaler_only`, `stuck_actors_hold_up_their_shard` | BROKEN: `many_kinds_hide_a_field`. Passed: audit, first cases. **At f6f7255:** no open bug. Fixed: `many_kinds_hide_a_field`. |
| P97 | BROKEN: `mixed_builds` | held. Passed: audit, first case. |

### Commands and monitoring

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P98 | held | partly checked. Passed: edges, tests. Not shown: `make run`. |
| P99 | held | held. Passed: edges. |
| P100 | held | BROKEN: `true_disk_waits_for_retired_disk`. Passed: edges, tests. **At f6f7255:** no open bug. Fixed: `true_disk_waits_for_retired_disk`. **At a8349d6:** BROKEN: `status_overcounts_unavailable`. |
| P101 | held | held. Passed: edges. |
| P102 | not checked. The tests need a browser and promtool. Only the console's first page was fetched. | held. Passed: tests. |
| P103 | not checked. None of the three was at hand. The test only starts nodes with their command lines. | not checked. `go test ./test/deploy` passed, which only starts nodes with their command lines. **At 4c12670:** not checked on any of the three. The unit's command line ran a cluster as an unprivileged process 1 in a read-only root, with only system calls that the unit allows. |

### Scale and speed

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P104 | not checked. It needs dozens of quiet machines. | not checked. **At 4c12670:** not checked. It needs dozens of quiet machines. |
| P105 | held. One run, with 300 processes on one machine and the drill's light load. Displaced actors waited 3.6, 0.5 and 4.1 s. | not checked. **At 4c12670:** partly checked. On 100 nodes there was no fork and no cascade, and displaced actors waited 3.8, 3.1 and 4.3 s. Five targets of speed were missed. **At 9946fe3:** held. [One run of each](171-the-drills-on-300-processes-at-version-5.md), with 300 processes on one machine and the drill's light load. Displaced actors waited 3.7, 0.3 and 3.3 s. The split stranded 39% of the shards, which counts against P27. |
| P106 | not checked. It needs a quiet machine. The README itself calls several targets missed. | not checked. **At 4c12670:** partly checked. The commands ran on six busy cores, which cannot repeat the figures. Flooded, the Go client kept 129% of its rate, and single HTTP sends 70%. |

### What any user would expect

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P107 | BROKEN: `cross_site` | held. Passed: edges, first case. |
| P108 | BROKEN: `typescript_nan_becomes_zero` | held. Passed: first case. |
| P109 | BROKEN: `python_fork_crosses_answers` | held. Passed: first case. |

### Added to the list later

These were not among the 109, and most had no run of their own at 4401034.

| No. | State at 4401034 | State at f9e6931, and later |
| --- | --- | --- |
| P110 | BROKEN: `id_forgotten_after_retention` | held. Passed: first case. |
| P111 | BROKEN: `misspelt_field_is_applied` | held. Passed: record, first case. |
| P112 | BROKEN: `mixed_builds` | held. Passed: tests, first case. |
| P113 | not checked | held. Passed: audit, tests. |
| P114 | not checked | held. Passed: record, edges. |
| P115 | not checked | held. Passed: tests. |
| P116 | held | held. Passed: edges. |
| P117 | not checked | held. Passed: tests. |
| P118 | BROKEN, as reported: against a cluster that was restored from that backup long ago it does nothing, and says "Restored". | held. Passed: tests. |
| P119 | not checked | held. Passed: tests. |
| P120 | BROKEN: `strangers_keep_their_places`, `revoked_connections` | held. Passed: record, first cases. |
| P121 | BROKEN, as reported: `token add --type ""` grants every type. | held. Passed: edges. |
| P122 | not checked | held. Passed: edges, tests. |
| P123 | not checked | held. Passed: tests. |
| P124 | not checked | BROKEN: `runaway_mail_fills_disks`. Passed: tests. **At f6f7255:** BROKEN: `one_sender_uses_up_the_room`. Fixed: `runaway_mail_fills_disks`. |
| P125 | not checked | held. Passed: record, edges, tests. |
| P126 | BROKEN. There was no such section. | partly checked. Every line of `test/bugs/open.txt` is in the README. Not shown: `make bugs`. |

## The runs at 4401034

These ran on a machine of 32 cores that was busy with other work. Three reproductions came of these runs, and were seen to fail:
`go_client_waits_behind_bad_links`, `padded_id_applies_twice` and `quiet_watch_is_late`. The others were not run again for this list.
They are the known failures of this commit, and each was tied to its promises by its comment.

### The recorder

The longest wait is that of a send, a charge or a timer whose shard had a majority. The runs also checked 1,151,960 reads.

| Options of `test/record/run.sh` | Faults | Messages | Longest wait, s | Cores busy | Violations |
| --- | --- | --- | --- | --- | --- |
| `-seed 1 -nodes 3 -seconds 480` | 106 | 471,813 | 20.2 | 75% | `resume` 2 |
| `-seed 2 -nodes 3 -tls -seconds 480` | 107 | 509,859 | 10.6 | 75% | none |
| `-seed 3 -nodes 5 -shards 20 -tls -seconds 480` | 111 | 499,572 | 10.7 | 75% | none |
| `-seed 4 -nodes 7 -shards 28 -replicas 5 -seconds 420` | 112 | 466,972 | 5.8 | 66% | none |
| `-seed 5 -nodes 3 -tls -seconds 180 -faults empty,old,old-cold,kill-all-empty,kill-all,term-all,chase` | 61 | 273,462 | under 5 | 74% | none |
| `-seed 6 -nodes 5 -shards 20 -hold 21 -seconds 160 -faults stutter:1300,stutter:1500,stutter:1330,stutter:1600` | 7 | 99,478 | 21.4 | 74% | `resume` 7 |
| `-seed 7 -nodes 3 -tls -seconds 180 -faults grow,grow,drain,old,drain,kill-all,drain,drain` | 109 | 206,311 | under 5 | 61% | none |
| `-seed 8 -nodes 7 -shards 28 -tls -seconds 200 -faults deaf,mute,link,cut,halve,flap,tcp,udp,dark` | 15 | 295,249 | under 5 | 60% | none |
| `-seed 9 -nodes 3 -tls -seconds 170 -faults mtu,mtu-in,mtu-out,loss:50,loss-in:60,loss-out:60,narrow:1000` | 8 | 129,493 | 12.4 | 45% | none |
| `-seed 10 -nodes 5 -shards 20 -seconds 180 -faults old,empty,old-cold,kill-all-empty,chase,storm,kill-all` | 97 | 264,888 | under 5 | 44% | none |
| `-seed 11 -nodes 3 -seconds 160 -faults slow-disk:400,slow-disk:2000,stammer:200,pause,dark,kill,term` | 7 | 158,543 | 6.9 | 44% | none |
| `-seed 12 -nodes 3 -tls -pin 1 -seconds 20 -faults crowd:1500,crowd:3000` | 3 | 39,845 | under 5 | 40% | `deadline` 4205 |
| `-seed 13 -nodes 5 -shards 20 -bulk 3000 -seconds 120 -faults kill,shatter:30,cut,kill-all,pause` | 10 | 582,591 | under 5 | 35% | none |
| `-seed 14 -nodes 3 -tls -pin 2 -bulk 3000 -seconds 10 -faults shatter:50 -flags "--memory 256MiB"` | 3 | 181,808 | 21.0 | 32% | `resume` 1 |
| *Further runs, to follow up seed 1:* | | | | | |
| `-seed 21 -nodes 4 -shards 24 -hold 30 -seconds 150 -faults loss:50` | 5 | 102,044 | 13.2 | 26% | none |
| `-seed 22 -nodes 4 -shards 24 -hold 30 -seconds 150 -faults mtu` | 5 | 88,839 | 13.6 | 26% | `fees` 1 |
| `-seed 23 -nodes 3 -shards 24 -hold 30 -seconds 150 -faults loss:50,loss-in:60` | 5 | 102,039 | 9.7 | 26% | none |
| `-seed 24 -nodes 4 -shards 64 -hold 30 -seconds 150 -faults loss:50,mtu` | 5 | 80,582 | 22.0 | 39% | `resume` 2 |
| `-seed 25 -nodes 4 -shards 24 -hold 30 -bulk 200 -seconds 150 -faults loss:50,mtu` | 5 | 119,714 | 28.6 | 39% | `resume` 4 |
| `-seed 26 -nodes 3 -shards 128 -hold 30 -seconds 150 -faults loss:50,mtu` | 5 | 77,718 | 16.2 | 39% | `resume` 1 |
| `-seed 25 -nodes 4 -shards 24 -hold 30 -bulk 200 -seconds 150 -faults loss:50,mtu` | 5 | 115,747 | 27.0 | 33% | `resume` 3 |
| `-seed 22 -nodes 4 -shards 24 -hold 30 -seconds 150 -faults mtu` | 5 | 88,217 | 11.9 | 33% | none |
| `-seed 14 -nodes 3 -tls -pin 2 -bulk 3000 -seconds 10 -faults shatter:50 -flags "--memory 256MiB"` | 3 | 181,090 | 23.8 | 29% | `resume` 1 |
| **23 runs** | **799** | **5,135,874** | | | `resume` 21, `deadline` 4205, `fees` 1 |

No run gave a wrong answer. The violations are these:

- `resume` in seed 6 is `host_that_keeps_pausing`, and in seed 14 `heal_with_backlog`.
- `resume` in seeds 1 and 24 to 26 is `go_client_waits_behind_bad_links`, which these runs found.
- `deadline` in seed 12 is `late_answers`.
- `fees` in the first run of seed 22 was the recorder's own mistake. A send that had got 503 was applied 50 s later, as it may be,
  between the reading of the shipment's history and of the account's. The recorder now reads until no history grows. The last six runs had that change.

### The audit

| Plan | Faults | Sends answered 200 | Violations |
| --- | --- | --- | --- |
| `three-restarting` | 9 | 23,716 | none |
| `six-zoned` | 21 | 45,456 | `deadline` 5 |
| `workflows` | 25 | 64,123 | `deadline` 2 |
| `libraries` | 17 | 39,565 | none |
| `upgrade` | 14 | 38,844 | none |
| `backup-s3` | 18 | 42,740 | none |
| `backup` | 8 | 18,717 | none |
| `recover` | 8 | 8,041 | none |
| `disks` | 7 | 16,540 | none |
| `secure` | 13 | 29,817 | none |
| `rolling` | 16 | 31,874 | none |
| `resize` | 7 | 13,685 | none |
| `fatal` | 14 | 14,576 | none |
| `retention` | 11 | 22,751 | none |
| `large` | 7 | 16,419 | none |
| `hostile-bytes` | 4 | 28,907 | none |
| `two-zones` | 2 | 19,471 | none |
| `slow-actors` | 1 | 21,183 | none |
| `watchers-2gib` | 0 | 12,645 | none |
| `single` | 7 | 8,789 | none |
| `contract` | 1 | 7,624 | none |
| `slow-host` | 5 | 24,889 | none |
| `flood` | 2 | 72,651 | none |
| `flood-large` | 2 | 21,755 | none |
| **24 plans** | **219** | **644,778** | |

The seven answers were up to 1.5 s late. The five that the audit printed came just after every node had been killed, on a starved machine.
They count against the promise that `late_answers` breaks. No other check failed in those two plans, so they count as passed for other promises.

### The edges and the tests

All 12 checks of `edges.py` held. So did `make run` and every test that the tables name, but for `TestConsole` and `TestAlerts`, which were not run.
