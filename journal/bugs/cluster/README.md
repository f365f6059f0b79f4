# Membership and placement

- [`actortest_clock_passes_what_nodes_fail`](bug-actortest-clock-passes-what-nodes-fail.md) actortest's clock passed handlers that fail on a node.
- [`actortest_depends_on_its_machines_zone`](bug-actortest-depends-on-its-machines-zone.md) `actortest` depended on its machine's zone.
- [`all_founders_restart_during_init`](bug-all-founders-restart-during-init.md) A new cluster never serves if all founders restart during `init`.
- [`backup_stays_on_one_bad_link`](bug-backup-stays-on-one-bad-link.md) A backup stayed with the one node whose link was bad.
- [`both_sides_hold_the_lease`](bug-both-sides-hold-the-lease.md) Both sides of a cut held the lease.
- [`clock_ahead_fires_early`](bug-clock-ahead-fires-early.md) One wrong clock fired a day's timers early.
- [`cut_link_starves_a_replica`](bug-cut-link-starves-a-replica.md) A replica behind a cut link got no entries.
- [`cut_of_gossip_alone_passes_the_check`](bug-cut-of-gossip-alone-passes-the-check.md) A link that dropped only gossip passed the check.
- [`dev_cannot_resume_after_a_removal`](bug-dev-cannot-resume-after-a-removal.md) `dev` could not resume after a removal.
- [`doctor_is_silent_on_two_zones`](bug-doctor-is-silent-on-two-zones.md) Doctor is silent on two zones.
- [`drain_and_removal_leave_two_copies`](bug-drain-and-removal-leave-two-copies.md) A drain and a removal left two copies, and none counted as missing.
- [`drain_ends_while_replicas_arrive`](bug-drain-ends-while-replicas-arrive.md) A drain ended while replicas were arriving on its node.
- [`drain_never_ends_beside_a_dead_node`](bug-drain-never-ends-beside-a-dead-node.md) A drain never ended beside a dead node.
- [`drain_waits_for_ever_after_a_resume`](bug-drain-waits-for-ever-after-a-resume.md) Drain waits for ever after a resume.
- [`far_nodes_never_go_round`](bug-far-nodes-never-go-round.md) Far nodes never went round a link that dropped large packets.
- [`go_between_is_found_by_chance`](bug-go-between-is-found-by-chance.md) A way round a cut was found only by chance.
- [`go_betweens_on_one_machine_pass_the_check`](bug-go-betweens-on-one-machine-pass-the-check.md) Two go-betweens on one machine passed the check.
- [`half_open_link_stops_a_repair`](bug-half-open-link-stops-a-repair.md) A link that passed heartbeats, but no snapshot, stopped a repair.
- [`healthy_with_majority_on_one_machine`](bug-healthy-with-majority-on-one-machine.md) A shard counted as whole with most of its replicas on one machine.
- [`hidden_pause_keeps_lease`](bug-hidden-pause-keeps-lease.md) A machine whose clocks miss a pause wakes with its lease.
- [`host_behind_narrow_links_keeps_its_shard`](bug-host-behind-narrow-links-keeps-its-shard.md) A host behind narrow links kept its shard while a large write crawled.
- [`image_has_no_time_zones`](bug-image-has-no-time-zones.md) Image has no time zones.
- [`join_costs_a_slow_node_its_lease`](bug-join-costs-a-slow-node-its-lease.md) Join costs a slow node its lease.
- [`keys_check_trusts_a_stale_roster`](bug-keys-check-trusts-a-stale-roster.md) `keys check` took the list of nodes from one that was cut off.
- [`large_answer_never_crosses_a_slow_link`](bug-large-answer-never-crosses-a-slow-link.md) A large answer never crossed a slow link.
- [`large_mail_is_resent_for_ever_on_a_narrow_link`](bug-large-mail-is-resent-for-ever-on-a-narrow-link.md) Large mail was sent again for ever on a narrow link.
- [`large_write_on_narrow_links_stops_its_shard`](bug-large-write-on-narrow-links-stops-its-shard.md) Where all links are narrow, a large write stops its shard.
- [`late_joiner_shuts_out_restarted_founders`](bug-late-joiner-shuts-out-restarted-founders.md) A change of the table shuts out founders that restarted during init.
- [`lease_outlasts_suspension`](bug-lease-outlasts-suspension.md) A suspended machine woke with its lease.
- [`limping_nodes_trade_a_shard`](bug-limping-nodes-trade-a-shard.md) Two nodes with slow links passed a shard back and forth.
- [`link_test_races_with_a_dial`](bug-link-test-races-with-a-dial.md) A test of the Go client's links raced with a dial.
- [`link_that_drops_large_packets_starves_a_replica`](bug-link-that-drops-large-packets-starves-a-replica.md) A link that dropped large packets starved a replica.
- [`lone_go_between_is_found_late`](bug-lone-go-between-is-found-late.md) A lone go-between among hundreds was found late.
- [`lost_tunnel_hides_a_reversal`](bug-lost-tunnel-hides-a-reversal.md) The search after a lost tunnel overlooked a link that had just been mended one way.
- [`mixed_builds`](bug-mixed-builds.md) Builds with different formats served together, and destroyed acknowledged state.
- [`narrow_fetch_stops_other_shards`](bug-narrow-fetch-stops-other-shards.md) A large entry on a narrow link stopped other shards.
- [`narrow_links_hand_a_large_write_round_for_ever`](bug-narrow-links-hand-a-large-write-round-for-ever.md) Where all links were narrow, a large write moved its shard round for ever.
- [`old_folder_of_a_founder_empties_its_shards`](bug-old-folder-of-a-founder-empties-its-shards.md) A founder's old folder made the cluster empty its shards.
- [`old_roster_lets_a_minority_commit`](bug-old-roster-lets-a-minority-commit.md) Two nodes of five committed, long after a cut.
- [`older_newcomer_takes_a_seat`](bug-older-newcomer-takes-a-seat.md) A node of an older release was admitted just after the version rose.
- [`one_cut_link_stops_a_repair`](bug-one-cut-link-stops-a-repair.md) One cut link stopped a repair, or a drain.
- [`parts_start_apart`](bug-parts-start-apart.md) On a busy machine the parts of a benchmark started apart.
- [`quoted_segments_eat_the_ballast`](bug-quoted-segments-eat-the-ballast.md) With quotes, a start on a full disk used more room than it freed.
- [`reboot_behind_a_cut_link_waits`](bug-reboot-behind-a-cut-link-waits.md) Reboots behind one cut link stopped the cluster.
- [`recovery_counts_a_provisional_seat`](bug-recovery-counts-a-provisional-seat.md) A recovery waited for ever for a directory that had no lease.
- [`recovery_forgets_pending_split`](bug-recovery-forgets-pending-split.md) After a recovery of the directory, half of a sound shard never answered.
- [`recovery_seats_an_older_node`](bug-recovery-seats-an-older-node.md) A recovery gave a seat to a node that was too old.
- [`recovery_with_unheard_split`](bug-recovery-with-unheard-split.md) Half of a shard never answered after a forced recovery.
- [`rejecting_cut_has_no_detour`](bug-rejecting-cut-has-no-detour.md) A link that rejected packets was not routed round.
- [`removal_of_the_only_go_between_stops_all`](bug-removal-of-the-only-go-between-stops-all.md) The only go-between could be removed.
- [`removed_node_counts_as_a_go_between`](bug-removed-node-counts-as-a-go-between.md) A removed node passed for a go-between.
- [`repair_fills_a_zones_other_disk`](bug-repair-fills-a-zones-other-disk.md) One node's death filled the other disk of its zone.
- [`replaced_machine_ousts_its_successor`](bug-replaced-machine-ousts-its-successor.md) A machine that had been replaced took the seat back when its successor restarted.
- [`replaced_machine_outwaits_its_successor`](bug-replaced-machine-outwaits-its-successor.md) A machine that was replaced takes the seat if its successor stays away.
- [`replaced_pods_are_slow_to_meet`](bug-replaced-pods-are-slow-to-meet.md) Replaced pods were slow to meet.
- [`restart_behind_one_cut_link_waits`](bug-restart-behind-one-cut-link-waits.md) A restart behind one cut link waited for the heal.
- [`restart_during_init_needs_forced_recovery`](bug-restart-during-init-needs-forced-recovery.md) A new cluster never serves if most founders restart during `init`.
- [`restart_waits_for_a_distant_peer`](bug-restart-waits-for-a-distant-peer.md) A restart waited for a peer that was two nodes away.
- [`second_bad_link_is_never_counted`](bug-second-bad-link-is-never-counted.md) A second link that dropped large packets was found late, or never.
- [`second_plan_tells_of_a_split`](bug-second-plan-tells-of-a-split.md) A second plan said that a shard loses all since a split, where it lost nothing.
- [`silence_passes_for_a_narrow_link`](bug-silence-passes-for-a-narrow-link.md) After a long silence, a large message waited long past the heal.
- [`silent_voter_commits_a_split`](bug-silent-voter-commits-a-split.md) A silent voter committed a split that the recovered table had not ordered.
- [`slow_answers_move_now`](bug-slow-answers-move-now.md) Slow answers hide a wrong clock from a turn.
- [`slow_host_sheds_nothing`](bug-slow-host-sheds-nothing.md) Beside busy peers, a slow node shed no hosting.
- [`slow_link_is_not_gone_round`](bug-slow-link-is-not-gone-round.md) A slow link was worse than a cut one.
- [`slow_links_stop_shards`](bug-slow-links-stop-shards.md) On a slow network no failover ended.
- [`slow_uplink_sends_for_ever`](bug-slow-uplink-sends-for-ever.md) On a narrow link, every attempt was cut off before its end.
- [`sound_settings_are_refused`](bug-sound-settings-are-refused.md) Stricter settings refused sound ones.
- [`spare_go_between_is_never_tried_again`](bug-spare-go-between-is-never-tried-again.md) A spare go-between counted after it had lost its link.
- [`split_after_a_vouch_forks`](bug-split-after-a-vouch-forks.md) A shard that split after a vouch forked on the node that returned.
- [`split_changes_host_four_times`](bug-split-changes-host-four-times.md) A stranded shard changed its host four times.
- [`split_strands_actors`](bug-split-strands-actors.md) A split strands the actors whose replicas are on the smaller side.
- [`stale_split_recurses`](bug-stale-split-recurses.md) After a split, routing recursed until the stack overflowed.
- [`stalled_watcher_keeps_its_seat`](bug-stalled-watcher-keeps-its-seat.md) A watcher that read nothing kept its seat for 35 s.
- [`tunnel_drops_large_packets`](bug-tunnel-drops-large-packets.md) A tunnel crossed the very link that dropped large packets.
- [`tunnelled_peer_is_never_caught_up`](bug-tunnelled-peer-is-never-caught-up.md) A node that could dial all never said that it had caught up.
- [`two_recoveries_at_once`](bug-two-recoveries-at-once.md) Two recoveries at once restarted the directory on two nodes.
- [`unreachable_newcomers_stop_the_cluster`](bug-unreachable-newcomers-stop-the-cluster.md) New nodes with a wrong address took seats until the cluster had no majority.
- [`varying_member_stops_a_newer_client`](bug-varying-member-stops-a-newer-client.md) A member from the clock stopped a newer Go client.
- [`withdrawn_never_restored_loses_turns`](bug-withdrawn-never-restored-loses-turns.md) `disks-never-restored` was confirmed as withdrawn while a member still went by it.
- [`wrong_clock_beside_dead_node`](bug-wrong-clock-beside-dead-node.md) With one node of three down, one wrong clock still silenced timers for a day.
- [`zone_lost_during_move`](bug-zone-lost-during-move.md) The loss of one zone stopped the shards that were being moved.
- [`zone_that_cannot_call_out_keeps_its_mail`](bug-zone-that-cannot-call-out-keeps-its-mail.md) Nodes that can call only each other keep their shards, and their mail.
- [`large_state_with_clock_member_stops_later`](bug-large-state-with-clock-member-stops-later.md) A large state with a member from the clock stopped later. **Superseded:** [stamps and probes](../README.md#superseded).
- [`new_display_zone_stops_an_encrypted_state`](bug-new-display-zone-stops-an-encrypted-state.md) A new display zone stops an encrypted state. **Superseded:** [stamps and probes](../README.md#superseded).
- [`small_map_with_clock_member_stops_actor`](bug-small-map-with-clock-member-stops-actor.md) A small map with a member from the clock stopped its actor. **Superseded:** [stamps and probes](../README.md#superseded).
- [`stored_time_passes_for_the_clock`](bug-stored-time-passes-for-the-clock.md) A stored time passed for the clock. **Superseded:** [stamps and probes](../README.md#superseded).
