# Recovery and backups

- [`a_hung_look_delays_the_first_cut`](bug-a-hung-look-delays-the-first-cut.md) A look that hung delayed a rebooted cluster's first cut by 20 s.
- [`after_loss_misses_an_earlier_recovery`](bug-after-loss-misses-an-earlier-recovery.md) `AfterLoss` missed a recovery under an earlier release.
- [`any_200_passes_for_stored`](bug-any-200-passes-for-stored.md) A backup took any 200 to mean that a part was stored.
- [`archive_backlog_never_crosses_a_slow_link`](bug-archive-backlog-never-crosses-a-slow-link.md) A backlog never crossed a slow link.
- [`archive_lost_hides_a_gap`](bug-archive-lost-hides-a-gap.md) `archive lost` hid a gap.
- [`archive_lost_misses_what_a_move_skips`](bug-archive-lost-misses-what-a-move-skips.md) A move left a gap in the archive's log.
- [`archive_restart_shortens_its_keep`](bug-archive-restart-shortens-its-keep.md) A restarted archive forgot its keep.
- [`archive_start_revives_the_old_primary`](bug-archive-start-revives-the-old-primary.md) `archive start` made the old primary a second one.
- [`aws_ca_bundle_is_ignored`](bug-aws-ca-bundle-is-ignored.md) `AWS_CA_BUNDLE` was ignored.
- [`backup_beside_busy_actors_fills_the_disks`](bug-backup-beside-busy-actors-fills-the-disks.md) A slow backup filled disks that were a third full.
- [`backup_confirms_its_settings`](bug-backup-confirms-its-settings.md) A backup confirmed the settings of a recovered cluster.
- [`backup_copies_a_stranger`](bug-backup-copies-a-stranger.md) A backup copied another cluster, and reported success.
- [`backup_fails_when_its_role_is_renewed`](bug-backup-fails-when-its-role-is-renewed.md) A backup failed when its role's key ended.
- [`backup_fails_without_the_right_to_list`](bug-backup-fails-without-the-right-to-list.md) Backup fails without the right to list.
- [`backup_pins_the_logs_of_an_absent_node`](bug-backup-pins-the-logs-of-an-absent-node.md) During a backup, the logs for an absent node did not give way.
- [`backup_takes_a_cut_off_nodes_schemas`](bug-backup-takes-a-cut-off-nodes-schemas.md) A backup took its record of schemas from a node that was cut off.
- [`backup_trusts_a_cut_off_nodes_routes`](bug-backup-trusts-a-cut-off-nodes-routes.md) A backup kept asking a cut-off node for the routes.
- [`backups_at_once_fail_each_other`](bug-backups-at-once-fail-each-other.md) Of two backups that began together, the slower failed.
- [`bare_watch_skips_turns`](bug-bare-watch-skips-turns.md) A watch from a bare position skips turns after a recovery.
- [`breaker_stays_open_for_good`](bug-breaker-stays-open-for-good.md) A shard that had recovered got no message.
- [`changed_rule_hides_a_restore`](bug-changed-rule-hides-a-restore.md) A changed rule hid a restore, and the source's advice lost records.
- [`clone_for_staging_writes_into_the_archive`](bug-clone-for-staging-writes-into-the-archive.md) A copy for staging took over production's archive.
- [`confirmed_plan_keeps_less`](bug-confirmed-plan-keeps-less.md) A recovery could keep less than the plan that was confirmed.
- [`copies_take_over_the_original`](bug-copies-take-over-the-original.md) A copy of a node had the original's good disk retired.
- [`copy_from_one_node_keeps_its_fork`](bug-copy-from-one-node-keeps-its-fork.md) A copy from when the cluster was one node kept its own history after the others were back.
- [`copy_from_one_node`](bug-copy-from-one-node.md) A copy from when the cluster was one node forked the history.
- [`copy_in_an_outage_stops_production`](bug-copy-in-an-outage-stops-production.md) A copy from an outage of the archive stopped production.
- [`copy_never_ends_on_a_quiet_cluster`](bug-copy-never-ends-on-a-quiet-cluster.md) A copy never ended on a quiet cluster.
- [`cut_has_settings_from_after_its_time`](bug-cut-has-settings-from-after-its-time.md) A cut had settings from after its time.
- [`dead_connections_hold_up_a_promotion`](bug-dead-connections-hold-up-a-promotion.md) Dead connections held up a promotion.
- [`disk_that_a_vouch_gave_up_is_superseded`](bug-disk-that-a-vouch-gave-up-is-superseded.md) A disk with the only copy of what a vouch had given up was marked for deletion.
- [`done_order_exits_as_refused`](bug-done-order-exits-as-refused.md) An order that had been carried out was reported as refused.
- [`down_shard_stops_a_whole_copy`](bug-down-shard-stops-a-whole-copy.md) A shard that goes down stops a whole copy of the feed.
- [`dropped_standby_brings_its_lease_back`](bug-dropped-standby-brings-its-lease-back.md) A standby that had been given up brought the lease back.
- [`dropped_voter_cannot_be_recovered`](bug-dropped-voter-cannot-be-recovered.md) The loss of one disk of three ended a shard, and `recover` saw nothing.
- [`emptied_place_revives_the_old_primary`](bug-emptied-place-revives-the-old-primary.md) The old primary served once its records were deleted.
- [`empty_node_sticks_to_the_old_cluster`](bug-empty-node-sticks-to-the-old-cluster.md) After a restore, a new node waits for the old cluster.
- [`failed_records_fill_the_archives_place`](bug-failed-records-fill-the-archives-place.md) Failed records filled the archive's place.
- [`frozen_primary_serves_after_a_promotion`](bug-frozen-primary-serves-after-a-promotion.md) A frozen primary woke, and served after a promotion.
- [`given_up_nodes_revive_the_old_group`](bug-given-up-nodes-revive-the-old-group.md) Two groups served one shard after a forced recovery.
- [`half_a_shard_is_out_of_reach`](bug-half-a-shard-is-out-of-reach.md) Half of a shard stayed out of reach after a forced recovery of the directory.
- [`history_ends_well_on_lost_turns`](bug-history-ends-well-on-lost-turns.md) A history can end without an error on turns that were lost.
- [`history_joins_two_pasts`](bug-history-joins-two-pasts.md) A history that spanned a recovery joined two pasts.
- [`history_never_ends`](bug-history-never-ends.md) A long history was never returned.
- [`hung_folder_blocks_the_next_archive`](bug-hung-folder-blocks-the-next-archive.md) A folder that hung blocked the next archive.
- [`hung_role_service_stops_a_rolling_restart`](bug-hung-role-service-stops-a-rolling-restart.md) A hung role service stopped a rolling restart.
- [`kill_after_old_folders_condemns_the_keeper`](bug-kill-after-old-folders-condemns-the-keeper.md) A kill just after `recover --old-folders` condemned the keeper.
- [`kill_leaves_an_empty_record_on_a_share`](bug-kill-leaves-an-empty-record-on-a-share.md) A kill left an empty record on a share without hard links.
- [`later_sends_pass_lost_ones`](bug-later-sends-pass-lost-ones.md) After a forced recovery, later sends passed the lost ones.
- [`losses_released_before_the_upgrade_return`](bug-losses-released-before-the-upgrade-return.md) Losses released before the upgrade return.
- [`lost_mount_leaves_a_hole_in_the_archive`](bug-lost-mount-leaves-a-hole-in-the-archive.md) Three seconds without a mount spoiled a day of cuts.
- [`lost_redo_is_charged_again`](bug-lost-redo-is-charged-again.md) A redo that a recovery lost was charged again.
- [`never_restored_is_confirmed_too_soon`](bug-never-restored-is-confirmed-too-soon.md) `disks-never-restored` was confirmed before running nodes had saved it.
- [`new_command_cannot_go_back`](bug-new-command-cannot-go-back.md) The new command could not restore into the first release's nodes.
- [`new_message_name_loses_records_at_restore`](bug-new-message-name-loses-records-at-restore.md) A new kind of record kept a source from going back to a backup.
- [`new_redo_erases_on_old_nodes`](bug-new-redo-erases-on-old-nodes.md) During an upgrade, `redo` erased without `--anyway`.
- [`old_command_backs_up_and_pays_twice`](bug-old-command-backs-up-and-pays-twice.md) An earlier release's command took a backup, and after its restore every customer paid twice.
- [`old_command_restores_and_pays_twice`](bug-old-command-restores-and-pays-twice.md) An earlier release's command restored a backup, and every customer paid twice.
- [`old_commands_backup_drops_the_schemas`](bug-old-commands-backup-drops-the-schemas.md) Old commands backup drops the schemas.
- [`old_copy_and_old_peer`](bug-old-copy-and-old-peer.md) On three nodes, an old copy passed on the word of a peer that had gone back too.
- [`old_copy_outvotes_running_peer`](bug-old-copy-outvotes-running-peer.md) With `disks-never-restored`, an old copy outvoted a running peer that knew better.
- [`old_disks_ignore_their_archive`](bug-old-disks-ignore-their-archive.md) Old disks served, though their archive showed later turns.
- [`old_disks_serve_without_their_archive`](bug-old-disks-serve-without-their-archive.md) Old disks served for as long as they could not read their archive.
- [`old_disks_that_write_one_record_serve_on`](bug-old-disks-that-write-one-record-serve-on.md) Old disks that wrote one record passed for the original.
- [`old_keeper_lets_sends_pass_lost_ones`](bug-old-keeper-lets-sends-pass-lost-ones.md) After a forced recovery, a node of the last release let sends pass lost ones.
- [`old_node_confirms_what_is_not_so`](bug-old-node-confirms-what-is-not-so.md) The command took an old node's word for `set` and `vouch --all`.
- [`older_command_drops_the_dates_of_holds`](bug-older-command-drops-the-dates-of-holds.md) An older command dropped the dates of holds from a backup or a restore.
- [`one_down_shard_costs_a_promotion_every_turn`](bug-one-down-shard-costs-a-promotion-every-turn.md) One shard that was down cost a promotion every shard's turns.
- [`one_node_without_bucket_stops_a_promotion`](bug-one-node-without-bucket-stops-a-promotion.md) One node without the bucket stopped a promotion.
- [`one_node_without_bucket_stops_all_cuts`](bug-one-node-without-bucket-stops-all-cuts.md) One node without the bucket stopped all cuts.
- [`one_restart_lets_a_copy_stop_production`](bug-one-restart-lets-a-copy-stop-production.md) One node's restart let a copy stop production.
- [`plan_counts_on_unread_damage`](bug-plan-counts-on-unread-damage.md) A recovery counted on a survivor whose damage nothing had read.
- [`prefix_with_a_slash_hides_the_archive`](bug-prefix-with-a-slash-hides-the-archive.md) A prefix that begins with a slash hid the archive.
- [`promote_again_ignores_its_flags`](bug-promote-again-ignores-its-flags.md) A repeated `promote` ignored its flags.
- [`promote_at_gives_up_rows_for_a_bad_base`](bug-promote-at-gives-up-rows-for-a-bad-base.md) `promote --at` deleted sound rows for a damaged base.
- [`promote_at_seals_beyond_known_damage`](bug-promote-at-seals-beyond-known-damage.md) `promote --at` sealed a cut beyond known damage.
- [`promotion_drops_a_services_hold`](bug-promotion-drops-a-services-hold.md) A promotion dropped a hold that the standby had confirmed.
- [`prune_as_root_blocks_the_standby`](bug-prune-as-root-blocks-the-standby.md) Pruning as root blocked the standby.
- [`prune_deletes_the_sealed_cut`](bug-prune-deletes-the-sealed-cut.md) `archive prune` deleted the cut that had been sealed.
- [`prune_removes_a_linked_folder`](bug-prune-removes-a-linked-folder.md) Pruning removed a link to the bases.
- [`quiet_watch_ends_after_a_restore`](bug-quiet-watch-ends-after-a-restore.md) A quiet actor's watch ended in a cluster that had once been restored.
- [`rare_cuts_let_promote_seal_a_live_primary`](bug-rare-cuts-let-promote-seal-a-live-primary.md) With rare cuts, a promotion sealed off a sound primary.
- [`rebuild_is_begun_again_for_ever`](bug-rebuild-is-begun-again-for-ever.md) A rebuild that had room enough was begun again for ever.
- [`rebuilt_old_disks_escape_the_witness`](bug-rebuilt-old-disks-escape-the-witness.md) Old disks whose replicas have been rebuilt never stop.
- [`recover_fails_just_after_a_vouch`](bug-recover-fails-just-after-a-vouch.md) `recover --confirm` failed just after a vouch.
- [`recover_gives_up_what_the_archive_has`](bug-recover-gives-up-what-the-archive-has.md) `recover` gave up turns that the archive had.
- [`recover_waits_for_an_unnamed_vouch`](bug-recover-waits-for-an-unnamed-vouch.md) `recover` waited for a vouch that it did not name.
- [`recovered_old_primary_ignores_the_seal`](bug-recovered-old-primary-ignores-the-seal.md) A recovery opened an old primary beside its successor.
- [`recovered_table_lacks_a_shard`](bug-recovered-table-lacks-a-shard.md) A node crashed when a recovered table lacked a shard that it was waiting for.
- [`recovered_table_reuses_a_number`](bug-recovered-table-reuses-a-number.md) A recovered table gave out a shard number that a lost one had given.
- [`recovery_drops_a_hold_and_a_retention`](bug-recovery-drops-a-hold-and-a-retention.md) A recovery took back a service's hold and a longer retention, in silence.
- [`recovery_during_a_restore`](bug-recovery-during-a-restore.md) A restore said "Restored" although a recovery had dropped its rows.
- [`recovery_ends_the_archive_in_silence`](bug-recovery-ends-the-archive-in-silence.md) A recovery ended the archive, in silence.
- [`recovery_forgets_a_moved_archives_lease`](bug-recovery-forgets-a-moved-archives-lease.md) A recovered primary took its lease from an archive that it had left.
- [`recovery_forgets_the_lease`](bug-recovery-forgets-the-lease.md) A recovered primary kept no lease.
- [`recovery_keeps_a_copy`](bug-recovery-keeps-a-copy.md) A forced recovery restarted shards from a copy that had run elsewhere.
- [`recovery_keeps_a_half_loaded_shard`](bug-recovery-keeps-a-half-loaded-shard.md) A recovery kept a half-loaded shard.
- [`recovery_keeps_uncommitted_turns`](bug-recovery-keeps-uncommitted-turns.md) A recovery kept turns that were never committed, and did not say so.
- [`recovery_prefers_a_copy`](bug-recovery-prefers-a-copy.md) A forced recovery still prefers a copy that is not known for one.
- [`redelivered_mail_pays_twice_after_recovery`](bug-redelivered-mail-pays-twice-after-recovery.md) After a forced recovery, mail that was delivered again made its calls under new keys.
- [`redo_erases_by_mail_or_timer`](bug-redo-erases-by-mail-or-timer.md) A redo destroyed later turns by a timer or by mail.
- [`redo_repeats_a_letter_put_back_before_the_upgrade`](bug-redo-repeats-a-letter-put-back-before-the-upgrade.md) `redo` repeated a dead letter that was put back before the upgrade.
- [`redo_revives_what_send_all_would_not`](bug-redo-revives-what-send-all-would-not.md) A redo brought closed accounts back.
- [`redone_erasure_destroys_later_messages`](bug-redone-erasure-destroys-later-messages.md) A redo that erased its actor destroyed the later turns.
- [`refused_small_copy_stops_a_shard`](bug-refused-small-copy-stops-a-shard.md) A refused small copy stopped a shard.
- [`remade_table_gets_no_copy`](bug-remade-table-gets-no-copy.md) A table that was dropped and made again got no copy.
- [`removed_node_cannot_be_keeper`](bug-removed-node-cannot-be-keeper.md) A recovery started a shard empty, though a running node had it.
- [`renewed_key_never_reaches_the_nodes`](bug-renewed-key-never-reaches-the-nodes.md) A key that was replaced in a profile never reached the nodes.
- [`repeat_of_a_hung_copy_is_unverified`](bug-repeat-of-a-hung-copy-is-unverified.md) A true repeat gets `id_unverified` while an earlier run of it hangs.
- [`replay_counts_a_twice_dead_record_twice`](bug-replay-counts-a-twice-dead-record-twice.md) After a restore, a record counted twice if it was too early first and refused later.
- [`replay_drops_restored_rows`](bug-replay-drops-restored-rows.md) A recovery's replay dropped the rows of a restore.
- [`restarted_copy_stops_production`](bug-restarted-copy-stops-production.md) A copy that had been restarted passed for the original.
- [`restore_again_believes_an_empty_node`](bug-restore-again-believes-an-empty-node.md) A restore that was run again believed an empty node.
- [`restore_again_ignores_tokens_above`](bug-restore-again-ignores-tokens-above.md) A restore that was run again dropped its flags.
- [`restore_again_still_waits_for_its_first_url`](bug-restore-again-still-waits-for-its-first-url.md) A restore waited for its dead first node if the others came up late.
- [`restore_again_waits_for_its_first_url`](bug-restore-again-waits-for-its-first-url.md) An interrupted restore could not go on while its first node was dead.
- [`restore_forgets_a_fold`](bug-restore-forgets-a-fold.md) A backup of version 11 can be restored under a release from before a fold.
- [`restore_mixes_two_backups_of_one_id`](bug-restore-mixes-two-backups-of-one-id.md) A restore mixed two backups that had one id.
- [`restore_never_crosses_a_slow_link`](bug-restore-never-crosses-a-slow-link.md) A restore never crossed a slow link.
- [`restore_refuses_large_states_that_fit`](bug-restore-refuses-large-states-that-fit.md) Restore refuses large states that fit.
- [`restore_restores_nothing`](bug-restore-restores-nothing.md) `restore` said "Restored" when it had done nothing.
- [`restore_serves_what_its_archive_saw_erased`](bug-restore-serves-what-its-archive-saw-erased.md) A restore served what its archive had seen erased.
- [`restore_unmarks_a_kept_turns_call`](bug-restore-unmarks-a-kept-turns-call.md) A restore took the mark off a call that a recovery had kept.
- [`resume_by_a_later_backup_skips_lost_records`](bug-resume-by-a-later-backup-skips-lost-records.md) `resume` with a later backup's time skipped lost records.
- [`resume_by_the_old_clusters_backup_skips_records`](bug-resume-by-the-old-clusters-backup-skips-records.md) `resume` by the time of the old cluster's backup skipped records.
- [`retried_refusal_counts_twice_after_restore`](bug-retried-refusal-counts-twice-after-restore.md) A refused record that had been put back counted twice after a restore.
- [`returning_node_deletes_last_copy`](bug-returning-node-deletes-last-copy.md) A node that came back deleted the last copy of a shard.
- [`rival_life_passes_by_chance`](bug-rival-life-passes-by-chance.md) Chance decided whether an old copy was caught.
- [`running_copy_diverges`](bug-running-copy-diverges.md) A running copy went on among the originals with another history.
- [`scan_for_losses_deadlocks_a_node`](bug-scan-for-losses-deadlocks-a-node.md) The scan for losses deadlocked a node.
- [`seal_blinds_the_witness`](bug-seal-blinds-the-witness.md) Old disks from before the standby served beside its successor.
- [`seal_lands_beside_a_lost_mount`](bug-seal-lands-beside-a-lost-mount.md) A promotion wrote its seal beneath a lost mount.
- [`second_bad_block_empties_actors`](bug-second-bad-block-empties-actors.md) A recovery lost more than its plan said.
- [`second_node_dies_as_it_joins`](bug-second-node-dies-as-it-joins.md) A cluster of one stops if its second node dies as it joins.
- [`second_redo_erases_later_turns`](bug-second-redo-erases-later-turns.md) The redo of a redo's mail erased later turns.
- [`second_vouch_is_convicted`](bug-second-vouch-is-convicted.md) A returning node convicts disks that were vouched for a second time.
- [`slow_backup_overwrites_a_newer_one`](bug-slow-backup-overwrites-a-newer-one.md) A slow backup replaced a newer one in the same place.
- [`sound_recovery_demands_overwrite`](bug-sound-recovery-demands-overwrite.md) A sound recovery demands `--overwrite`.
- [`stale_node_wakes_the_old_primary`](bug-stale-node-wakes-the-old-primary.md) A node that had missed the standby woke the whole old primary.
- [`stale_survivor_blocks_recovery`](bug-stale-survivor-blocks-recovery.md) An old copy that stayed on as a witness blocked a forced recovery.
- [`stalled_peer_stops_a_rebooted_node`](bug-stalled-peer-stops-a-rebooted-node.md) A fix made a rebooted node wait for a stalled peer.
- [`standby_on_nfs_waits_half_a_minute`](bug-standby-on-nfs-waits-half-a-minute.md) A standby on NFS waited half a minute for each record.
- [`standby_with_a_dead_node_never_splits`](bug-standby-with-a-dead-node-never-splits.md) A standby with a dead node never split.
- [`survey_counts_unsynced_entries`](bug-survey-counts-unsynced-entries.md) A survivor offered a forced recovery entries that it had not synced.
- [`torn_manifest_passes`](bug-torn-manifest-passes.md) A crafted key let a torn write of the manifest pass its checksum.
- [`twins_share_a_cluster`](bug-twins-share-a-cluster.md) Clients were served by a staging copy of the cluster.
- [`vouch_after_reboot_is_convicted`](bug-vouch-after-reboot-is-convicted.md) A node that returned convicted the disks that had been vouched for.
- [`vouch_covers_a_node_that_was_not_listed`](bug-vouch-covers-a-node-that-was-not-listed.md) `vouch --all` covered a node that it had not listed.
- [`vouch_excuses_later_copies`](bug-vouch-excuses-later-copies.md) A vouch switched the stamps off for as long as the process ran.
- [`vouch_on_a_running_node_disowns_its_syncs`](bug-vouch-on-a-running-node-disowns-its-syncs.md) After a needless vouch, a sound disk disowned its own syncs.
- [`vouched_disk_is_convicted`](bug-vouched-disk-is-convicted.md) A disk that was vouched for was convicted by its only peer.
- [`waiting_copy_is_overtaken`](bug-waiting-copy-is-overtaken.md) A copy that was waiting when its id was applied went on waiting, and was overtaken.
- [`watch_takes_a_count_that_is_too_high`](bug-watch-takes-a-count-that-is-too-high.md) A watch went on from a count of recoveries that its shard had not reached.
- [`webhook_copy_begins_again_without_reset`](bug-webhook-copy-begins-again-without-reset.md) A webhook's copy began again without a reset.
- [`witness_forgets_in_a_power_cut`](bug-witness-forgets-in-a-power-cut.md) A power cut took the number that would have convicted an old disk.
- [`wrong_vouch_spreads_a_table`](bug-wrong-vouch-spreads-a-table.md) A wrong vouch spread the wrong table.
- [`recovery_repeats_late_mail`](bug-recovery-repeats-late-mail.md) After a forced recovery, mail was applied twice if it came late or of a waived id. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`restore_parks_reused_id`](bug-restore-parks-reused-id.md) After a restore, the mail of an id that was used again was parked. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`abandoned_recovery_takes_a_cluster_that_shrank_again`](bug-abandoned-recovery-takes-a-cluster-that-shrank-again.md) An abandoned recovery takes a cluster that has grown and shrunk again. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`abandoned_recovery_takes_the_cluster_back`](bug-abandoned-recovery-takes-the-cluster-back.md) A recovery that was abandoned takes the cluster back. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`given_up_nodes_serve_after_meeting_the_recovery`](bug-given-up-nodes-serve-after-meeting-the-recovery.md) Nodes that were given up served again, after they had met the recovery. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`given_up_nodes_that_wake_stop_a_sound_recovery`](bug-given-up-nodes-that-wake-stop-a-sound-recovery.md) Nodes that were given up stopped a sound recovery when they woke. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`given_up_pair_serves_beside_the_cluster`](bug-given-up-pair-serves-beside-the-cluster.md) Two nodes that were given up served beside the recovered cluster. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`given_up_table_returns_after_a_vouch`](bug-given-up-table-returns-after-a-vouch.md) After a vouch, a node that returned brought back the table that was given up. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`majority_side_recovery_is_no_rival`](bug-majority-side-recovery-is-no-rival.md) If both sides of an uneven cut are recovered, the smaller one wins. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`missed_removal_passes_for_another_recovery`](bug-missed-removal-passes-for-another-recovery.md) A missed removal passed for another recovery. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`needless_vouch_spoils_a_first_return`](bug-needless-vouch-spoils-a-first-return.md) A vouch in the history that was given up spoilt the next. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`newcomer_follows_a_rival_without_a_quorum`](bug-newcomer-follows-a-rival-without-a-quorum.md) An empty node waited for a rival that could admit nobody. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`newer_disk_forks_a_vouched_majority`](bug-newer-disk-forks-a-vouched-majority.md) A node that returned with what a vouch had given up forked the logs. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`old_disk_is_superseded_across_a_vouch`](bug-old-disk-is-superseded-across-a-vouch.md) Before version 8, a disk with the only copy of some turns was marked as superseded. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`one_death_hands_the_cluster_to_an_abandoned_recovery`](bug-one-death-hands-the-cluster-to-an-abandoned-recovery.md) One death hands the cluster to an abandoned recovery. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`recover_tokens_above`](bug-recover-tokens-above.md) `recover --tokens-above` missed some shards, and outran a later restore. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`recovered_on_both_sides`](bug-recovered-on-both-sides.md) Two sides that were both recovered served two histories after the heal. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`recovery_takes_a_rivals_set_aside_disk`](bug-recovery-takes-a-rivals-set-aside-disk.md) A recovery took a rival's set-aside disk by two other ways. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`recovery_takes_an_older_rivals_replica`](bug-recovery-takes-an-older-rivals-replica.md) A recovery restarted a shard from an abandoned history. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`removed_node_recovers_a_second_cluster`](bug-removed-node-recovers-a-second-cluster.md) A removed node was recovered into a second cluster, which served for ever. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`restarted_node_waits_for_a_table_that_it_refuses`](bug-restarted-node-waits-for-a-table-that-it-refuses.md) A node that restarted waited for a table that it refused. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`rival_answers_at_every_boot`](bug-rival-answers-at-every-boot.md) A rival of one node answered for a moment at every boot. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`rival_table_comes_by_a_node_with_two_seats`](bug-rival-table-comes-by-a-node-with-two-seats.md) One recovered side took the other's table, and deleted its own replicas. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`rivals_that_seat_each_other_both_serve`](bug-rivals-that-seat-each-other-both-serve.md) Two recovered sides went on serving if each had left a seat to a node of the other. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`second_recovery_repeats_tokens`](bug-second-recovery-repeats-tokens.md) A second forced recovery gave out the tokens of the first. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`twice_recovered_node_takes_the_cluster_back`](bug-twice-recovered-node-takes-the-cluster-back.md) A node that had been recovered twice took a cluster back to its own history. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`unforced_recovery_escapes_the_set_aside_check`](bug-unforced-recovery-escapes-the-set-aside-check.md) A recovery took the set-aside disk of one that had restarted only shards. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`unreadable_table_lets_a_rivals_disk_count`](bug-unreadable-table-lets-a-rivals-disk-count.md) A bad block in its table lets an abandoned recovery's disk count. **Superseded:** [rivals, and going back by a vouch](../README.md#superseded).
- [`restore_pays_twice`](bug-restore-pays-twice.md) After a restore, a message that was sent again paid twice. **Superseded:** [guesses at a call's key](../README.md#superseded).
- [`restore_repeats_beats`](bug-restore-repeats-beats.md) After a restore, later beats are taken for the ones that were lost. **Superseded:** [guesses at a call's key](../README.md#superseded).
- [`old_cluster_loses_more_than_planned`](bug-old-cluster-loses-more-than-planned.md) Below cluster version 7 a recovery lost more than its plan said. Superseded by [190](../../decisions/190-one-planned-stop.md). **Superseded:** [others](../README.md#superseded).
