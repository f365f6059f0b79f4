# Mail between actors

- [`answer_behind_a_parked_one_times_out`](bug-answer-behind-a-parked-one-times-out.md) An answer behind parked mail lost to its time-out.
- [`answer_behind_failing_mail_times_out`](bug-answer-behind-failing-mail-times-out.md) An answer lost to its time-out although it was ahead of it in the mailbox.
- [`answer_behind_many_parked_times_out`](bug-answer-behind-many-parked-times-out.md) An answer behind parked mail timed out, if thousands of routes had failed.
- [`asides_in_no_account`](bug-asides-in-no-account.md) Asides put a shard behind, and no caller answered for it.
- [`backlog_delays_mail_of_other_kinds`](bug-backlog-delays-mail-of-other-kinds.md) A burst from very many senders delays mail of other kinds.
- [`backlogs_use_up_their_memory`](bug-backlogs-use-up-their-memory.md) Slow receivers took all the memory for backlogs, and so slowed other mail.
- [`both_ends_forget_a_listed_loss`](bug-both-ends-forget-a-listed-loss.md) A loss is not listed again once both ends have forgotten it.
- [`busy_pair_keeps_its_topic`](bug-busy-pair-keeps-its-topic.md) A pair that never pauses keeps the topic of its first mail.
- [`clients_starve_an_actors_mail`](bug-clients-starve-an-actors-mail.md) Mail waited for as long as clients kept its receiver's mailbox full.
- [`erasure_drops_news_that_awaits_a_release`](bug-erasure-drops-news-that-awaits-a-release.md) An erasure dropped new mail that only awaited a release.
- [`failed_retry_forgets_that_mail_may_repeat`](bug-failed-retry-forgets-that-mail-may-repeat.md) A retry that failed made parked mail forget that it may be a repeat.
- [`far_mail_waits_for_a_whole_local_backlog`](bug-far-mail-waits-for-a-whole-local-backlog.md) Mail from another node waited for a whole local backlog.
- [`hung_bars_sound_messages`](bug-hung-bars-sound-messages.md) Four hangs barred all messages of their kind until a restart.
- [`late_delivery_blocks_mail_after_recovery`](bug-late-delivery-blocks-mail-after-recovery.md) After a forced recovery, one late delivery stopped a sender's mail for ever.
- [`loss_forgotten_before_the_upgrade_repeats`](bug-loss-forgotten-before-the-upgrade-repeats.md) A loss that its sender forgot before the upgrade is applied, and stays listed.
- [`loss_listed_before_the_upgrade_is_applied_and_stays_listed`](bug-loss-listed-before-the-upgrade-is-applied-and-stays-listed.md) The repeat of a loss from before the upgrade was applied, and stayed listed.
- [`lost_mail_stays_listed_after_its_senders_loss`](bug-lost-mail-stays-listed-after-its-senders-loss.md) Mail that was listed as lost was also applied again.
- [`lost_scan_miscounts_lost_mail`](bug-lost-scan-miscounts-lost-mail.md) Lost mail was miscounted after a recovery had lost an earlier scan.
- [`machine_with_most_nodes_stops_cluster`](bug-machine-with-most-nodes-stops-cluster.md) The loss of a machine with most of the nodes stops the cluster.
- [`mail_counts_no_parked_on_a_silent_shard`](bug-mail-counts-no-parked-on-a-silent-shard.md) `keelhaul mail` counted nothing as parked on a silent shard.
- [`mail_list_omits_losses_while_it_scans`](bug-mail-list-omits-losses-while-it-scans.md) `keelhaul mail` left out losses while the scan went on.
- [`mail_listed_before_the_upgrade_repeats`](bug-mail-listed-before-the-upgrade-repeats.md) Mail that was listed at version 11 is applied twice at version 12.
- [`mail_traced_before_the_upgrade_is_lost_unlisted`](bug-mail-traced-before-the-upgrade-is-lost-unlisted.md) Mail that was traced before the upgrade was lost without a listing.
- [`mail_waits_behind_another_kind`](bug-mail-waits-behind-another-kind.md) Mail waited behind a backlog of another kind.
- [`moved_timer_mails_twice_after_recovery`](bug-moved-timer-mails-twice-after-recovery.md) A timer that had been moved sent its mail twice after a recovery.
- [`one_machine_stops_cluster`](bug-one-machine-stops-cluster.md) The loss of a machine with half of the nodes stops the cluster.
- [`one_sender_uses_up_the_room`](bug-one-sender-uses-up-the-room.md) One token or one handler can use up the room of all.
- [`parked_mail_is_listed_as_lost`](bug-parked-mail-is-listed-as-lost.md) Parked mail was listed as lost.
- [`parked_mail_is_resent_for_ever`](bug-parked-mail-is-resent-for-ever.md) Mail behind a parked message crossed the network again and again.
- [`recovery_brings_back_a_kept_erasures_data`](bug-recovery-brings-back-a-kept-erasures-data.md) Recovery brings back a kept erasures data.
- [`release_leaves_a_revived_doubt`](bug-release-leaves-a-revived-doubt.md) No release frees doubtful mail that its receiver's recovery has parked again.
- [`release_leaves_mail_behind_a_gap`](bug-release-leaves-mail-behind-a-gap.md) A release leaves mail parked behind a gap, if its sender was recovered since.
- [`release_leaves_mail_parked_after_a_second_recovery`](bug-release-leaves-mail-parked-after-a-second-recovery.md) A release left mail parked after its sender's second recovery.
- [`release_leaves_revived_news_parked`](bug-release-leaves-revived-news-parked.md) No release freed news that its receiver's recovery had parked again.
- [`release_overrules_a_lost_verdict_behind_a_gap`](bug-release-overrules-a-lost-verdict-behind-a-gap.md) A release overrules a lost verdict on mail behind a gap.
- [`released_losses_hide_later_ones`](bug-released-losses-hide-later-ones.md) Released losses hid later ones.
- [`repeat_overtakes_a_skip`](bug-repeat-overtakes-a-skip.md) A true repeat that came just after a skip was dropped.
- [`restore_lists_released_mail_as_lost`](bug-restore-lists-released-mail-as-lost.md) A restore listed released losses again.
- [`retried_news_pays_a_lost_call_again`](bug-retried-news-pays-a-lost-call-again.md) A retry of mail that only awaited a release paid a lost call again.
- [`retry_behind_a_gap_parks_mail_anew`](bug-retry-behind-a-gap-parks-mail-anew.md) A retry behind a gap parked mail anew, under another doubt.
- [`retry_of_alike_mail_pays_a_lost_call_again`](bug-retry-of-alike-mail-pays-a-lost-call-again.md) A retry of mail that was only like listed mail paid a lost call again.
- [`revived_retry_behind_a_gap_gets_new_keys`](bug-revived-retry-behind-a-gap-gets-new-keys.md) The retry of revived mail behind a gap gives its call a new key.
- [`second_recovery_forgets_a_skip`](bug-second-recovery-forgets-a-skip.md) Second recovery forgets a skip.
- [`second_recovery_hides_lost_mail`](bug-second-recovery-hides-lost-mail.md) A sender's recovery hid its receiver's later losses.
- [`shared_work_with_another_body_repeats`](bug-shared-work-with-another-body-repeats.md) Work that comes again under another root, and with another body, is applied twice.
- [`skip_at_a_once_erased_actor_is_untraced`](bug-skip-at-a-once-erased-actor-is-untraced.md) A skip at an actor that was once erased lost its trace.
- [`skip_drops_the_later_beats`](bug-skip-drops-the-later-beats.md) To skip one parked beat dropped all that had come due since.
- [`skip_of_alike_mail_drops_the_true_repeat`](bug-skip-of-alike-mail-drops-the-true-repeat.md) A skip of new mail that was like listed mail let the true repeat be dropped too.
- [`skip_of_revived_mail_is_not_noted`](bug-skip-of-revived-mail-is-not-noted.md) A release applied revived mail that an operator had skipped.
- [`skipped_repeat_is_listed_as_lost`](bug-skipped-repeat-is-listed-as-lost.md) A skipped repeat was listed as plainly lost.
- [`slow_receiver_stops_other_repairs`](bug-slow-receiver-stops-other-repairs.md) One slow receiver stopped the repair of other shards.
- [`stranded_mail_throttles_others`](bug-stranded-mail-throttles-others.md) Mail for a stranded shard slowed all other mail.
- [`topic_changes_keep_mail_late`](bug-topic-changes-keep-mail-late.md) After an outage, a busy pair's mail stayed late.
- [`traced_mail_is_dropped_after_its_loss`](bug-traced-mail-is-dropped-after-its-loss.md) Traced mail was dropped after its receiver had lost it, and not listed.
- [`unnumbered_loss_is_applied_and_stays_listed`](bug-unnumbered-loss-is-applied-and-stays-listed.md) The repeat of a loss that the upgrade had yet to number was applied, and stayed listed.
- [`upgrade_applies_parked_mail_twice`](bug-upgrade-applies-parked-mail-twice.md) The upgrade applied parked mail twice.
- [`new_scope_hides_repeated_sibling`](bug-new-scope-hides-repeated-sibling.md) After a forced recovery, mail in a scope that was new to its receiver was applied twice. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`recovery_loses_kept_mail`](bug-recovery-loses-kept-mail.md) A turn that a recovery kept was acknowledged, and its mail never applied. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`recovery_mistakes_kept_mail`](bug-recovery-mistakes-kept-mail.md) Mail of a kept turn passed for the mail of a lost one. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`recovery_repeats_mail`](bug-recovery-repeats-mail.md) After a forced recovery, a shard's mail was applied twice or not at all. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`recovery_repeats_mail_behind_made_up_keys`](bug-recovery-repeats-mail-behind-made-up-keys.md) After a forced recovery, mail by way of an actor with a made-up key was applied twice. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`recovery_repeats_mail_of_a_dropped_hop`](bug-recovery-repeats-mail-of-a-dropped-hop.md) After a forced recovery, mail through three actors with made-up keys was applied twice. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`recovery_repeats_mail_of_a_pool`](bug-recovery-repeats-mail-of-a-pool.md) After a forced recovery, mail by way of one of a pool of actors was applied twice. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`recovery_repeats_mail_of_named_timer`](bug-recovery-repeats-mail-of-named-timer.md) After a forced recovery, the mail of a timer with a made-up name was applied twice. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`recovery_repeats_mail_that_was_direct`](bug-recovery-repeats-mail-that-was-direct.md) After a forced recovery, mail that had come directly was applied again by way of another actor. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`restore_parks_sound_mail`](bug-restore-parks-sound-mail.md) After a plain restore, sound mail was parked. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`upgrade_parks_sound_mail`](bug-upgrade-parks-sound-mail.md) An upgrade from version 3 could have sound mail parked. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
