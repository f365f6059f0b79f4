# Erasure, retention, the feed and indexes

- [`after_expired_id`](bug-after-expired-id.md) A sender was told to send again what had been applied.
- [`backlog_of_erasures_outgrows_memory`](bug-backlog-of-erasures-outgrows-memory.md) Backlog of erasures outgrows memory.
- [`busy_actors_erasure_never_ends`](bug-busy-actors-erasure-never-ends.md) An actor that was erased again and again was never purged.
- [`cascade_drops_a_live_actors_row`](bug-cascade-drops-a-live-actors-row.md) An unrelated refusal set off a cascade.
- [`changed_index_keeps_old_values`](bug-changed-index-keeps-old-values.md) An index whose function had changed answered from old values for good.
- [`check_holds_up_another_types_index`](bug-check-holds-up-another-types-index.md) The check of a large type's index held up the build of a small one.
- [`cursor_outlives_its_key_prefixes`](bug-cursor-outlives-its-key-prefixes.md) A cursor outlives its key prefixes.
- [`doubt_outlives_forgetid_waiver`](bug-doubt-outlives-forgetid-waiver.md) A repeat was applied again once a deploy had taken `ForgetID` off.
- [`down_shard_stops_a_quiet_types_feed`](bug-down-shard-stops-a-quiet-types-feed.md) A shard that was down stopped a quiet type's feed on the others.
- [`earlier_cut_serves_erased_actors`](bug-earlier-cut-serves-erased-actors.md) Two ways to an earlier cut did not ask about later erasures.
- [`early_answer_hides_an_erasure`](bug-early-answer-hides-an-erasure.md) An early answer lost the word that its reply was erased.
- [`erased_account_reuses_a_debits_key`](bug-erased-account-reuses-a-debits-key.md) An erased account's new debit left under an old one's key.
- [`erasure_cascades_to_a_live_refused_row`](bug-erasure-cascades-to-a-live-refused-row.md) An erasure cascades to a live actor's refused row.
- [`erasure_during_a_promotions_check_is_undone`](bug-erasure-during-a-promotions-check-is-undone.md) An erasure during a promotion's check was undone unasked.
- [`erasure_from_a_producer_is_undone`](bug-erasure-from-a-producer-is-undone.md) A call's end undid an erasure.
- [`erasures_fill_every_disk`](bug-erasures-fill-every-disk.md) Erasures filled every disk, and no node could start again.
- [`expired_history_gives_no_room_back`](bug-expired-history-gives-no-room-back.md) History expired, and its room did not come back.
- [`expired_id_is_never_free`](bug-expired-id-is-never-free.md) An id that was left in doubt could never be used again.
- [`export_gives_up_at_a_restart`](bug-export-gives-up-at-a-restart.md) An export gave up when its node restarted.
- [`export_gives_up_while_its_pages_arrive`](bug-export-gives-up-while-its-pages-arrive.md) An export gave up while its pages were arriving.
- [`export_jams_its_own_link`](bug-export-jams-its-own-link.md) Export jams its own link.
- [`export_mixes_two_histories`](bug-export-mixes-two-histories.md) An export mixed two histories.
- [`export_of_large_state_outgrows_memory`](bug-export-of-large-state-outgrows-memory.md) Export of large state outgrows memory.
- [`export_resumes_on_a_given_up_nodes_word`](bug-export-resumes-on-a-given-up-nodes-word.md) An export resumed on the word of a node that was given up.
- [`export_shows_an_erased_actor`](bug-export-shows-an-erased-actor.md) An export gave erased actors a state that they never had.
- [`export_through_an_old_node_mixes_two_histories`](bug-export-through-an-old-node-mixes-two-histories.md) An export through a node of the last release mixed two histories.
- [`export_waits_for_one_slow_node`](bug-export-waits-for-one-slow-node.md) An export waited for one slow node.
- [`far_shards_never_get_into_the_feed`](bug-far-shards-never-get-into-the-feed.md) A distant node's turns never came in the feed.
- [`feed_from_now_skips_turns_in_an_upgrade`](bug-feed-from-now-skips-turns-in-an-upgrade.md) A feed from now skipped turns until the cluster was at version 12.
- [`feed_from_now_skips_turns`](bug-feed-from-now-skips-turns.md) A feed from now began late, and skipped turns.
- [`feed_page_outgrows_its_limit`](bug-feed-page-outgrows-its-limit.md) A page of the feed had 31 MiB, where 4 are promised.
- [`feed_refuses_a_byte_order_mark`](bug-feed-refuses-a-byte-order-mark.md) The feed and operators' routes refused a byte-order mark.
- [`forged_feed_cursor_names_other_keys`](bug-forged-feed-cursor-names-other-keys.md) A forged cursor of the feed named keys beyond its token's prefix.
- [`full_disk_costs_the_feeds_file_a_turn`](bug-full-disk-costs-the-feeds-file-a-turn.md) A full disk cost the feed's file a turn.
- [`handlers_erasure_erases_twice`](bug-handlers-erasure-erases-twice.md) The repeat of a handler's erasure erased later turns.
- [`history_skips_expired_pages_in_silence`](bug-history-skips-expired-pages-in-silence.md) A history jumped over turns that expired between two pages.
- [`id_forgotten_after_retention`](bug-id-forgotten-after-retention.md) A redelivery after seven days was applied again.
- [`index_has_value_of_unstored_state`](bug-index-has-value-of-unstored-state.md) An index had a value that the stored state did not give.
- [`index_queries_outgrow_memory`](bug-index-queries-outgrow-memory.md) Queries of an index outgrew a node's memory.
- [`init_takes_any_retention`](bug-init-takes-any-retention.md) `init` took a retention of a millisecond, or one that overflowed.
- [`keyless_erasure_breaks_the_openapi`](bug-keyless-erasure-breaks-the-openapi.md) The OpenAPI document said that an erasure needs no id.
- [`killed_feed_command_keeps_erased_states`](bug-killed-feed-command-keeps-erased-states.md) A killed feed command left states in a hidden file.
- [`killed_feed_command_misses_an_erasure`](bug-killed-feed-command-misses-an-erasure.md) The feed command, killed in its first page, never told of an erasure.
- [`late_failure_quotes_an_erased_state`](bug-late-failure-quotes-an-erased-state.md) A kept panic showed an erased state.
- [`long_value_under_an_index_stops_a_sink`](bug-long-value-under-an-index-stops-a-sink.md) One row that an index refused stopped every other.
- [`many_swaps_stay_refused`](bug-many-swaps-stay-refused.md) A cycle of over 200 unique values stayed refused.
- [`old_host_ignores_if_state`](bug-old-host-ignores-if-state.md) In a mixed cluster, a send for actors with state revived erased ones.
- [`old_host_repeats_an_erased_reply`](bug-old-host-repeats-an-erased-reply.md) A replaced host gave a repeat a reply that had been erased.
- [`old_node_denies_a_new_feed`](bug-old-node-denies-a-new-feed.md) In a deploy, an old node denied the feed that the new ones had begun.
- [`old_receipt_knows_64_bits`](bug-old-receipt-knows-64-bits.md) An old receipt takes a crafted body for a repeat.
- [`open_page_keeps_erased_data`](bug-open-page-keeps-erased-data.md) An open console page kept an erased actor's data.
- [`pause_counts_towards_retention`](bug-pause-counts-towards-retention.md) A pause counted as time served, and history expired early.
- [`quiet_types_feed_gets_503_for_good`](bug-quiet-types-feed-gets-503-for-good.md) A quiet type's reader got 503 for good from a sound cluster.
- [`refill_keeps_an_erased_state`](bug-refill-keeps-an-erased-state.md) A refill keeps an erased actor's state.
- [`refused_row_revives_an_erased_actor`](bug-refused-row-revives-an-erased-actor.md) After a rollback of the connector, a refused row brought an erased actor back.
- [`refused_state_keeps_an_erased_row`](bug-refused-state-keeps-an-erased-row.md) An erased actor kept its row in PostgreSQL if its next state was refused.
- [`replayed_erasure_pays_twice`](bug-replayed-erasure-pays-twice.md) A replayed erasure pays twice.
- [`restore_after_a_longer_retention_deletes_bodies`](bug-restore-after-a-longer-retention-deletes-bodies.md) A restore after a longer retention erased bodies early.
- [`retention_taken_back_drops_history`](bug-retention-taken-back-drops-history.md) A retention that was taken back at once still took a quiet shard's history.
- [`retry_of_a_keyless_erasure_destroys_later_turns`](bug-retry-of-a-keyless-erasure-destroys-later-turns.md) The retry of an erasure without an id erased later turns.
- [`send_all_revives_erased_actors`](bug-send-all-revives-erased-actors.md) send-all gave erased and ended actors a state again.
- [`settled_copy_is_applied_after_ids_expire`](bug-settled-copy-is-applied-after-ids-expire.md) A copy that had been settled was applied when its actor's ids expired.
- [`short_retention_keeps_a_sequels_body`](bug-short-retention-keeps-a-sequels-body.md) A large sequel's body stayed in the files beyond its type's retention.
- [`short_retention_keeps_reasons`](bug-short-retention-keeps-reasons.md) A refusal's reason outlived its type's retention.
- [`sinks_leave_out_an_empty_state`](bug-sinks-leave-out-an-empty-state.md) Topics and webhooks got no state where the feed had an empty one.
- [`stale_producer_erases_and_batches`](bug-stale-producer-erases-and-batches.md) A producer's epoch fenced only single sends.
- [`swept_sink_keeps_its_refused_mark`](bug-swept-sink-keeps-its-refused-mark.md) A sink's cursor still said `refused:` after a sweep.
- [`unverified_repeat_hides_its_erasure`](bug-unverified-repeat-hides-its-erasure.md) An erased reply passed for null in id_unverified.
- [`upgrade_checks_no_index`](bug-upgrade-checks-no-index.md) The deploy that upgraded to version 12 checked no index.
- [`wrong_index_answers_after_a_failover`](bug-wrong-index-answers-after-a-failover.md) An index that was found wrong answered again after a failover.
- [`old_host_erases_an_offset_in_a_plain_gob`](bug-old-host-erases-an-offset-in-a-plain-gob.md) An old host erased an offset in a plain gob. **Superseded:** [stamps and probes](../README.md#superseded).
