# Replication and disks

- [`abandoned_disk_agrees_with_page`](bug-abandoned-disk-agrees-with-page.md) The page cleared a disk that had been given up for an old copy.
- [`advertised_name_is_resolved_once`](bug-advertised-name-is-resolved-once.md) A node looked up its own name only once.
- [`applies_outgrow_memory`](bug-applies-outgrow-memory.md) A follower with a slow disk took twice its memory.
- [`bad_large_block_takes_minutes`](bug-bad-large-block-takes-minutes.md) A bad block under a large row took minutes to report.
- [`blocked_log_stops_repair_and_sigterm`](bug-blocked-log-stops-repair-and-sigterm.md) A log that was not read stopped repairs and SIGTERM.
- [`burst_of_large_turns_fills_the_disks`](bug-burst-of-large-turns-fills-the-disks.md) Burst of large turns fills the disks.
- [`catching_up_eats_the_ballast_on_ext4`](bug-catching-up-eats-the-ballast-on-ext4.md) Catching up used the ballast's room on ext4.
- [`catching_up_fills_a_disk`](bug-catching-up-fills-a-disk.md) A node with little room filled its disk again as it caught up.
- [`compaction_beside_a_stalled_copy_fills_a_disk`](bug-compaction-beside-a-stalled-copy-fills-a-disk.md) A compaction filled a disk while a copy waited for its next chunk.
- [`compaction_debt_outgrows_memory`](bug-compaction-debt-outgrows-memory.md) A follower whose compaction was slow went far past its memory.
- [`compaction_fills_a_disk`](bug-compaction-fills-a-disk.md) A compaction under a backup's snapshot filled the disk.
- [`copy_at_the_same_address`](bug-copy-at-the-same-address.md) A copy that had run elsewhere made two sound nodes set their disks aside.
- [`copy_never_catches_up`](bug-copy-never-catches-up.md) A large, busy shard was copied again and again.
- [`crash_on_a_failed_disk_leaves_no_report`](bug-crash-on-a-failed-disk-leaves-no-report.md) A crash on a failed disk leaves no report.
- [`crash_on_a_full_disk_leaves_no_report`](bug-crash-on-a-full-disk-leaves-no-report.md) A crash on a full disk left no report.
- [`damaged_log_is_not_replayed`](bug-damaged-log-is-not-replayed.md) A recovery drops turns that only a damaged disk's log has.
- [`dead_log_reader_kills_nodes`](bug-dead-log-reader-kills-nodes.md) Nodes died when their log's reader had gone.
- [`departure_is_taken_for_a_false_death`](bug-departure-is-taken-for-a-false-death.md) A node that had left stayed in a peer's view.
- [`disk_without_a_size_is_never_merged`](bug-disk-without-a-size-is-never-merged.md) A file system that reports no size was never merged.
- [`doctor_test_wants_one_winner`](bug-doctor-test-wants-one-winner.md) The test of the failover log wanted one winner of the elections.
- [`drain_believes_an_empty_node`](bug-drain-believes-an-empty-node.md) A drain believed a node with an empty disk.
- [`drain_onto_a_lagging_disk`](bug-drain-onto-a-lagging-disk.md) A drain onto a disk that lags did not end.
- [`drained_node_never_says_one_replica`](bug-drained-node-never-says-one-replica.md) The steps for an upgrade with one replica had a wait that never ended.
- [`empty_disk_behind_a_cut_is_never_admitted`](bug-empty-disk-behind-a-cut-is-never-admitted.md) A node that is cut from the directory's leader is not admitted.
- [`empty_disk_ousts_a_running_node_by_host_name`](bug-empty-disk-ousts-a-running-node-by-host-name.md) An empty disk ousted a running node by its host name.
- [`empty_disk_ousts_a_running_node_when_its_name_follows`](bug-empty-disk-ousts-a-running-node-when-its-name-follows.md) An empty disk ousted a running node when its name followed.
- [`empty_folder_is_admitted_into_a_deadlock`](bug-empty-folder-is-admitted-into-a-deadlock.md) An empty folder was admitted into a deadlock.
- [`ended_states_give_room_back_late`](bug-ended-states-give-room-back-late.md) Ended actors gave their room back only after minutes or hours.
- [`ending_actors_fills_every_disk`](bug-ending-actors-fills-every-disk.md) Turns that ended actors filled every disk.
- [`every_disk_goes_back`](bug-every-disk-goes-back.md) When every disk goes back, the loss is not seen.
- [`expiry_of_bodies_fills_every_disk`](bug-expiry-of-bodies-fills-every-disk.md) The expiry of bodies filled every disk, with no client.
- [`failed_listing_deletes_the_store`](bug-failed-listing-deletes-the-store.md) A start that could not list its store deleted it.
- [`failed_stat_sets_a_sound_disk_aside`](bug-failed-stat-sets-a-sound-disk-aside.md) One passing I/O error condemned a sound disk.
- [`failed_statfs_stops_the_node`](bug-failed-statfs-stops-the-node.md) One failed statfs stopped a node.
- [`far_pair_is_slow_to_replace_its_go_between`](bug-far-pair-is-slow-to-replace-its-go-between.md) Far nodes are slow to replace a go-between.
- [`fetch_answers_outgrow_memory`](bug-fetch-answers-outgrow-memory.md) A leader did not count its answers to fetches.
- [`five_slow_disks_outlast_a_failover`](bug-five-slow-disks-outlast-a-failover.md) With five replicas on slow disks, a failover takes over 15 s.
- [`flush_syncs_the_log_for_each_table`](bug-flush-syncs-the-log-for-each-table.md) A flush on a slow disk took two syncs of the log for each of its tables.
- [`forgeries_of_a_log_that_is_gone`](bug-forgeries-of-a-log-that-is-gone.md) The hostile tests forged a log that no node has any more.
- [`forgotten_ids_give_no_room_back`](bug-forgotten-ids-give-no-room-back.md) Ids that had been forgotten gave no room back.
- [`forked_log_is_acknowledged`](bug-forked-log-is-acknowledged.md) A leader counted the acknowledgements of a log that had forked from its own.
- [`full_disk_eats_the_room_that_is_made`](bug-full-disk-eats-the-room-that-is-made.md) A node with a full disk never started, however much was freed.
- [`full_disk_keeps_dead_items_and_timers`](bug-full-disk-keeps-dead-items-and-timers.md) A full disk does not always free dead items and timers.
- [`given_up_disk_is_deleted`](bug-given-up-disk-is-deleted.md) A disk with the only copy of acknowledged turns was deleted as superseded.
- [`go_between_runs_out_of_tunnels`](bug-go-between-runs-out-of-tunnels.md) A go-between ran out of tunnels.
- [`half_a_copy_keeps_its_node_down`](bug-half-a-copy-keeps-its-node-down.md) A node could not start for a full disk, half of which was litter.
- [`hand_back_waits_for_a_slow_vote`](bug-hand-back-waits-for-a-slow-vote.md) A sound leader gave its shard up for an election that needed a slow disk.
- [`hand_over_times_out_before_heir_asks`](bug-hand-over-times-out-before-heir-asks.md) A hand-over timed out while its heir was syncing, again and again.
- [`hand_over_to_unelectable_replica_for_ever`](bug-hand-over-to-unelectable-replica-for-ever.md) A shard was handed for ever to a replica that could not be elected.
- [`heal_elects_a_hasty_leader`](bug-heal-elects-a-hasty-leader.md) A leader that a heal had just elected gave up the nodes that elected it.
- [`host_that_keeps_pausing`](bug-host-that-keeps-pausing.md) A host that kept pausing kept shards that nobody could reach.
- [`hung_reads_keep_the_shards`](bug-hung-reads-keep-the-shards.md) A node whose reads hung kept its shards.
- [`kill_after_move_ends_shard`](bug-kill-after-move-ends-shard.md) A power cut just after a move left a shard without a leader for good.
- [`lagging_disk_in_every_quorum`](bug-lagging-disk-in-every-quorum.md) Actors wait over 15 s when one node is lost and every quorum needs a lagging disk.
- [`lagging_node_outlives_its_full_disk`](bug-lagging-node-outlives-its-full-disk.md) A node that lagged did not exit when its disk was full.
- [`lagging_replica_fills_its_disk`](bug-lagging-replica-fills-its-disk.md) In a full cluster, a node that catches up can fill its disk and exit.
- [`large_packets_never_reach_host`](bug-large-packets-never-reach-host.md) Large messages did not reach a host to which large packets were lost.
- [`large_packets_stall_shard`](bug-large-packets-stall-shard.md) A leader whose large packets were lost stopped its shard.
- [`large_shard_is_never_rebuilt_on_a_slow_disk`](bug-large-shard-is-never-rebuilt-on-a-slow-disk.md) A large shard was never rebuilt on a slow disk.
- [`large_state_never_crosses_a_narrow_link`](bug-large-state-never-crosses-a-narrow-link.md) A replica with a large state was never rebuilt over a narrow link.
- [`large_state_outgrows_the_ballast`](bug-large-state-outgrows-the-ballast.md) A node with large states does not start on a full disk, though it has its ballast.
- [`large_write_waits_behind_small_ones`](bug-large-write-waits-behind-small-ones.md) A large write waits for as long as small ones keep compaction behind.
- [`last_byte_keeps_a_node_down`](bug-last-byte-keeps-a-node-down.md) A node whose disk is full to the last byte may not start.
- [`last_sync_is_told_to_nobody`](bug-last-sync-is-told-to-nobody.md) A leader's last write could be lost unseen.
- [`leader_elected_twice_in_one_term`](bug-leader-elected-twice-in-one-term.md) One node was elected twice in one term, and two logs forked.
- [`leader_that_cannot_apply_keeps_its_shard`](bug-leader-that-cannot-apply-keeps-its-shard.md) A leader that could not apply its log kept its shard.
- [`light_caller_refused`](bug-light-caller-refused.md) Beside a flood of large turns, a light caller got 429.
- [`bad_block_drops_its_neighbours_turns`](bug-bad-block-drops-its-neighbours-turns.md) One lost turn in a bad block took the whole block back. What is left is `lost_turn_takes_its_slice_back`.
- [`log_beyond_a_gap_is_not_replayed`](bug-log-beyond-a-gap-is-not-replayed.md) A recovery drops the turns that lie beyond a gap in a damaged disk's log.
- [`log_for_a_dead_node_fills_the_disks`](bug-log-for-a-dead-node-fills-the-disks.md) The log that was kept for a dead node filled the other disks.
- [`log_outgrows_a_tiny_disks_reserve`](bug-log-outgrows-a-tiny-disks-reserve.md) On a tiny disk the log outgrew the reserve.
- [`log_outgrows_segments`](bug-log-outgrows-segments.md) With a replica down, the log grew far past its limit.
- [`lone_node_forgets_its_tail`](bug-lone-node-forgets-its-tail.md) A log that was cut short was accepted in silence.
- [`lost_vote_counts`](bug-lost-vote-counts.md) A vote that a disk had lost still elected a leader.
- [`manifest_forfeits_disk`](bug-manifest-forfeits-disk.md) Damage to the manifest forfeited a store whose tables were sound.
- [`mended_disk_stays_unreadable`](bug-mended-disk-stays-unreadable.md) A disk that was mended stayed unreadable.
- [`missed_split_is_not_replayed`](bug-missed-split-is-not-replayed.md) A recovery dropped the turns of a shard whose split the sound replica had missed.
- [`missing_half_counts_as_whole`](bug-missing-half-counts-as-whole.md) A voter with no replica counted as whole.
- [`most_disks_old`](bug-most-disks-old.md) A cluster served from disks that its own pages proved old.
- [`namesake_blocks_admission`](bug-namesake-blocks-admission.md) A stray process blocked admissions, and two empty disks retired a true one.
- [`narrow_link_fills_the_sound_disks`](bug-narrow-link-fills-the-sound-disks.md) One node's narrow link filled a sound node's disk.
- [`needed_copy_is_throttled`](bug-needed-copy-is-throttled.md) Needed copy is throttled.
- [`new_pod_is_ready_without_replicas`](bug-new-pod-is-ready-without-replicas.md) A new node passed as caught up before it had been given any replica.
- [`node_that_missed_growth_waits_for_ever`](bug-node-that-missed-growth-waits-for-ever.md) A node that was down while the cluster grew waited for ever.
- [`old_copy_keeps_a_replica_behind`](bug-old-copy-keeps-a-replica-behind.md) A full node stays behind though its actors have been ended.
- [`old_disk_during_a_change`](bug-old-disk-during-a-change.md) An old disk lost a turn that was committed as its shard changed replicas.
- [`old_node_with_a_set_aside_disk_gets_no_repairs`](bug-old-node-with-a-set-aside-disk-gets-no-repairs.md) In a mixed cluster, an old node with a set-aside store was given no repairs.
- [`one_failing_disk_fills_the_sound_ones`](bug-one-failing-disk-fills-the-sound-ones.md) One failing disk filled the sound ones.
- [`one_far_replica_outlasts_a_failover`](bug-one-far-replica-outlasts-a-failover.md) One far replica can make a failover outlast 15 s.
- [`one_replica_alerts_for_ever`](bug-one-replica-alerts-for-ever.md) With one replica an alert never ended, and an upgrade never went on.
- [`one_replica_counts_no_shard_short`](bug-one-replica-counts-no-shard-short.md) A cluster with one replica counts no shard as short.
- [`one_token_fills_the_disk`](bug-one-token-fills-the-disk.md) One token could fill the disks, and the nodes exited.
- [`options_file_forfeits_disk`](bug-options-file-forfeits-disk.md) One bit in a file with no data made a whole disk unreadable.
- [`parked_timers_fill_every_disk`](bug-parked-timers-fill-every-disk.md) Parking filled every disk.
- [`pause_lets_a_held_repair_fill_disks`](bug-pause-lets-a-held-repair-fill-disks.md) A pause let a repair that was waiting for room fill the disks.
- [`plan_hides_a_cut_log`](bug-plan-hides-a-cut-log.md) A recovery's plan said nothing of a log that ended in a bad block.
- [`plan_hides_an_unreadable_disk`](bug-plan-hides-an-unreadable-disk.md) A recovery's plan went without a disk that could not be read, and did not say so.
- [`plan_hides_replicas_behind_a_cut_log`](bug-plan-hides-replicas-behind-a-cut-log.md) A plan did not warn of replicas that lay beyond the damage in a log.
- [`power_cut_while_a_node_joins`](bug-power-cut-while-a-node-joins.md) A power cut while a node was joining left the others waiting for an operator.
- [`promoted_replica_waits_in_silence`](bug-promoted-replica-waits-in-silence.md) A shard stopped for good, and every node said that it was ready.
- [`ready_node_takes_no_send`](bug-ready-node-takes-no-send.md) A ready node took no send.
- [`reboot_on_three_nodes`](bug-reboot-on-three-nodes.md) With one of three replicas down, a reboot of another stops the shard.
- [`rebuild_outgrows_its_leaders_room`](bug-rebuild-outgrows-its-leaders-room.md) A replica is not rebuilt while the writes during its copy outgrow the leader's room.
- [`rebuild_waits_at_a_full_disk`](bug-rebuild-waits-at-a-full-disk.md) A rebuild waited at a full disk, though other nodes had room.
- [`recovery_ignores_a_namesakes_disk`](bug-recovery-ignores-a-namesakes-disk.md) A recovery passed over the best disk in silence, if two nodes had one name.
- [`refused_starts_brick_the_disk`](bug-refused-starts-brick-the-disk.md) After 1,000 refused starts, a sound disk never opened.
- [`relay_takes_the_head_of_a_report`](bug-relay-takes-the-head-of-a-report.md) On busy cores, a crash's report lost its head, and values reached the log.
- [`released_losses_return_with_a_lagging_replica`](bug-released-losses-return-with-a-lagging-replica.md) Released losses are listed again if a recovery keeps a replica that missed the release.
- [`remnant_lost_in_power_cut`](bug-remnant-lost-in-power-cut.md) A power cut after a snapshot orphaned the rows of a missed split.
- [`removal_trusts_a_stale_table`](bug-removal-trusts-a-stale-table.md) A removal went by a table that had missed a move.
- [`remove_trusts_a_node_that_just_died`](bug-remove-trusts-a-node-that-just-died.md) A removal trusted a node that had just died.
- [`removed_replica_blocks_election`](bug-removed-replica-blocks-election.md) No leader was elected just after a replica's removal.
- [`restart_on_a_bare_majority`](bug-restart-on-a-bare-majority.md) A restart on the larger side of a cut stopped that side.
- [`restore_fills_small_disks`](bug-restore-fills-small-disks.md) A restore onto disks that were too small ended their nodes.
- [`restored_machine_votes`](bug-restored-machine-votes.md) A reverted machine voted although its hypervisor had told it.
- [`retired_rows_block_recovery`](bug-retired-rows-block-recovery.md) The rows of retired disks could stop a recovery of the directory.
- [`retired_rows_outgrow_memory`](bug-retired-rows-outgrow-memory.md) The rows of retired disks are outside every budget.
- [`returned_node_replays_large_states`](bug-returned-node-replays-large-states.md) A shard waited while a returned node replayed turns on large states.
- [`returned_shard_leaves_again`](bug-returned-shard-leaves-again.md) A shard that was given back left again 3 s later.
- [`reverted_after_it_was_heard`](bug-reverted-after-it-was-heard.md) A reverted machine voted beside a peer that had heard from it since.
- [`rewrite_runs_out_of_room`](bug-rewrite-runs-out-of-room.md) A rewrite used up a full disk's last room before it freed any.
- [`rows_pile_up_while_compactions_are_put_off`](bug-rows-pile-up-while-compactions-are-put-off.md) Rows piled up while compactions were put off, and a full disk never freed them.
- [`runaway_mail_fills_disks`](bug-runaway-mail-fills-disks.md) Mail that multiplied filled the disks, and the nodes exited.
- [`running_copy_outruns_its_original`](bug-running-copy-outruns-its-original.md) A copy that had outrun its original went on among the originals.
- [`running_node_is_never_checked`](bug-running-node-is-never-checked.md) A machine that was reverted with its memory voted at once.
- [`salvage_drops_surviving_turns`](bug-salvage-drops-surviving-turns.md) A recovery dropped turns that a damaged disk still had.
- [`salvage_revives_states_without_ids`](bug-salvage-revives-states-without-ids.md) A salvage revived states without their ids.
- [`set_aside_disk_leaves_no_room_to_rebuild`](bug-set-aside-disk-leaves-no-room-to-rebuild.md) A disk that was set aside leaves no room for its rebuild.
- [`short_pause_on_slow_disks_starts_a_duel`](bug-short-pause-on-slow-disks-starts-a-duel.md) On slow disks, a short pause cost more than a kill.
- [`slow_catch_up_outlasts_a_failover`](bug-slow-catch-up-outlasts-a-failover.md) A node that fails while a very slow one catches up stops shards for over 15 s.
- [`slow_disk_gets_its_snapshot_again`](bug-slow-disk-gets-its-snapshot-again.md) A very slow disk got its snapshot again and again.
- [`slow_disk_outlasts_a_failover`](bug-slow-disk-outlasts-a-failover.md) One slow disk made a failover take half a minute.
- [`slow_follower_fetches_for_ever`](bug-slow-follower-fetches-for-ever.md) An emptied node on a slow disk was never rebuilt under load.
- [`slow_learner_is_never_promoted`](bug-slow-learner-is-never-promoted.md) A learner on a slow disk was never promoted.
- [`slow_reading_refuses_every_plan`](bug-slow-reading-refuses-every-plan.md) An operator who waited never got a plan.
- [`slow_vote_is_thrown_away`](bug-slow-vote-is-thrown-away.md) Elections threw away the one vote that they needed, again and again.
- [`small_disk_never_merges_again`](bug-small-disk-never-merges-again.md) A disk that was small for its memory never merged again.
- [`small_tables_are_synced_in_turn`](bug-small-tables-are-synced-in-turn.md) A slow disk stopped all its replicas for half a minute after each snapshot.
- [`snapshot_during_a_cut`](bug-snapshot-during-a-cut.md) An old copy of a disk voted while its one witness was cut off.
- [`snapshot_ends_doubt`](bug-snapshot-ends-doubt.md) A snapshot ended a replica's doubt.
- [`snapshot_fills_a_disk`](bug-snapshot-fills-a-disk.md) A lagging voter's snapshot could fill a disk that had room for its shard.
- [`spoiled_sector_takes_acknowledged_turn`](bug-spoiled-sector-takes-acknowledged-turn.md) A power cut in one write spoiled the acknowledged write before it.
- [`stale_half_keeps_its_other_half_down`](bug-stale-half-keeps-its-other-half-down.md) A replica that missed a split kept the other half down.
- [`stalled_disk_hangs_the_whole_process`](bug-stalled-disk-hangs-the-whole-process.md) A frozen file system stopped a node's whole process.
- [`stalled_host_keeps_its_shards`](bug-stalled-host-keeps-its-shards.md) A host whose disk had stalled kept its shards for a minute.
- [`starved_node_blames_its_disk`](bug-starved-node-blames-its-disk.md) A starved node takes its disk for stalled.
- [`status_overcounts_unavailable`](bug-status-overcounts-unavailable.md) With many shards, the status counted too many as unavailable.
- [`successor_replays_backlog`](bug-successor-replays-backlog.md) A replica with much left to apply took over, and stopped its shard.
- [`suddenly_full_disk_frees_no_items`](bug-suddenly-full-disk-frees-no-items.md) A disk that fills at once may not free its dead items and timers.
- [`superseded_disk_keeps_a_rebuild_out`](bug-superseded-disk-keeps-a-rebuild-out.md) A superseded disk kept a later rebuild out.
- [`sweep_fills_the_disk_for_good`](bug-sweep-fills-the-disk-for-good.md) The sweep of an upgrade left a cluster that refused sends for good.
- [`true_disk_is_taken_for_old`](bug-true-disk-is-taken-for-old.md) The newest disk was taken for an old one, after an old copy had been started in its place.
- [`true_disk_waits_for_retired_disk`](bug-true-disk-waits-for-retired-disk.md) Both true disks were put back, and their shards stayed down.
- [`two_nodes_count_no_shard_short`](bug-two-nodes-count-no-shard-short.md) A cluster of two nodes counted no shard as under-replicated.
- [`two_nodes_share_a_folder`](bug-two-nodes-share-a-folder.md) Two nodes of one process could share a data folder.
- [`two_rotations_pass_one_check`](bug-two-rotations-pass-one-check.md) Two rotations pass one check.
- [`two_slow_leaders_take_all_fetches`](bug-two-slow-leaders-take-all-fetches.md) Two slow leaders could take all of a node's memory for fetches.
- [`unchanged_states_fill_an_entry`](bug-unchanged-states-fill-an-entry.md) One entry took a small follower far past its memory.
- [`unreachable_replica_counts_as_whole`](bug-unreachable-replica-counts-as-whole.md) A replica that got no entries counted as whole.
- [`voters_copy_asks_for_no_room`](bug-voters-copy-asks-for-no-room.md) A voter whose copy did not fit never got the room of a disk that was set aside.
- [`disk_is_deleted_across_an_old_vouch`](bug-disk-is-deleted-across-an-old-vouch.md) A damaged disk was deleted for its room, though it had turns that a vouch had given up. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`recovery_takes_a_damaged_rivals_replica`](bug-recovery-takes-a-damaged-rivals-replica.md) A recovery took the replica of a rival's damaged disk. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`rivals_set_aside_disk_is_superseded`](bug-rivals-set-aside-disk-is-superseded.md) A rival's set-aside disk was called no longer needed, and deleted. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`empty_disk_behind_a_cut_halts_the_upgrade`](bug-empty-disk-behind-a-cut-halts-the-upgrade.md) An empty disk behind a cut link halted the upgrade. Superseded by [190](../../decisions/190-one-planned-stop.md). **Superseded:** [others](../README.md#superseded).
- [`damaged_beat_condemns_a_disk`](bug-damaged-beat-condemns-a-disk.md) One damaged bit in a beat set a sound disk aside.
