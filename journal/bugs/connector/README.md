# The connector

- [`added_name_stops_a_source_at_its_next_start`](bug-added-name-stops-a-source-at-its-next-start.md) An added name stopped a source at its next start.
- [`added_partition_is_not_read`](bug-added-partition-is-not-read.md) A new partition went unread for five minutes.
- [`cancelled_write_spoils_a_clean_stop`](bug-cancelled-write-spoils-a-clean-stop.md) A cancelled write made a source's stop unclean.
- [`changed_rule_drops_a_renamed_sources_letter`](bug-changed-rule-drops-a-renamed-sources-letter.md) After a change of `key`, a source dropped a letter from before it had begun.
- [`clean_stop_then_new_id_counts_twice`](bug-clean-stop-then-new-id-counts-twice.md) The documented change of a source's ids counted fees twice.
- [`connector_errors_show_passwords`](bug-connector-errors-show-passwords.md) The connector's errors showed passwords.
- [`cut_off_broker_rewinds_a_topic_sink`](bug-cut-off-broker-rewinds-a-topic-sink.md) A cut-off broker gave a sink an old cursor.
- [`cut_off_connector_reorders_a_compacted_topic`](bug-cut-off-connector-reorders-a-compacted-topic.md) A cut-off connector applied a compacted topic's old records after the newest.
- [`dead_letter_is_applied_out_of_order`](bug-dead-letter-is-applied-out-of-order.md) A record that was a dead letter was applied after its key's later records.
- [`dead_letter_loses_its_headers`](bug-dead-letter-loses-its-headers.md) A dead letter lost its producer's headers.
- [`dead_machine_keeps_its_tables`](bug-dead-machine-keeps-its-tables.md) A dead or paused connector kept its tables.
- [`deferred_constraint_stops_a_sink`](bug-deferred-constraint-stops-a-sink.md) A deferred constraint or a foreign key stopped a whole PostgreSQL sink.
- [`delays_probe_applies_a_refused_record`](bug-delays-probe-applies-a-refused-record.md) The probe for a delay applied a refused record.
- [`deleted_letter_is_written_again`](bug-deleted-letter-is-written-again.md) A refusal's letter is written again once the first has been deleted.
- [`emptied_dead_letters_count_twice_after_a_restore`](bug-emptied-dead-letters-count-twice-after-a-restore.md) Refused records counted twice after a restore, if their letters had been deleted.
- [`ended_parent_takes_a_live_childs_row`](bug-ended-parent-takes-a-live-childs-row.md) An ended parent takes a live child's row.
- [`expired_offsets_hide_dropped_records`](bug-expired-offsets-hide-dropped-records.md) A source without an offset passed over dropped records in silence.
- [`fence_makes_connectors_restart_each_other`](bug-fence-makes-connectors-restart-each-other.md) The fence made sound connectors restart each other.
- [`foreign_key_stops_a_refill`](bug-foreign-key-stops-a-refill.md) A foreign key stopped a refill.
- [`generated_columns_error_stops_a_sink`](bug-generated-columns-error-stops-a-sink.md) One state that a column or a check refused stopped a PostgreSQL sink.
- [`grown_topic_keeps_erased_actors`](bug-grown-topic-keeps-erased-actors.md) A sink's topic that got more partitions kept erased actors.
- [`late_reset_empties_a_webhook`](bug-late-reset-empties-a-webhook.md) A webhook's reset was carried out late, and deleted the whole copy.
- [`letter_with_a_new_id_counts_twice_elsewhere`](bug-letter-with-a-new-id-counts-twice-elsewhere.md) A letter that was put back with a new id counted twice in another source.
- [`lost_rows_in_a_cascade_cycle_stay`](bug-lost-rows-in-a-cascade-cycle-stay.md) Lost rows in a cycle of cascades stay.
- [`many_erasures_stop_a_postgres_sink`](bug-many-erasures-stop-a-postgres-sink.md) Many erasures stopped a PostgreSQL sink.
- [`many_refused_rows_stop_a_postgres_sink`](bug-many-refused-rows-stop-a-postgres-sink.md) Thousands of refused rows stopped a PostgreSQL sink.
- [`moved_offset_loses_records_at_restore`](bug-moved-offset-loses-records-at-restore.md) An offset that Kafka's tools had set kept a source from going back to a backup.
- [`narrow_link_stops_a_postgres_sink`](bug-narrow-link-stops-a-postgres-sink.md) A sink never wrote a page that took over 5 s to reach PostgreSQL.
- [`old_letter_counts_again_with_own_ids`](bug-old-letter-counts-again-with-own-ids.md) After the step to own ids, a letter of 79a1140c counted again.
- [`old_letter_for_another_key_is_dropped`](bug-old-letter-for-another-key-is-dropped.md) A letter of the last release that was put back for another actor was dropped.
- [`old_standby_makes_a_sink_demand_a_refill`](bug-old-standby-makes-a-sink-demand-a-refill.md) A rolling upgrade of connectors stopped a sound sink.
- [`one_broker_of_three_stops_a_sink`](bug-one-broker-of-three-stops-a-sink.md) One dead broker of three stopped a sink.
- [`one_brokers_power_cut_repeats_turns`](bug-one-brokers-power-cut-repeats-turns.md) One broker's power cut had a sink write turns twice.
- [`one_leaderless_partition_stops_a_restarted_source`](bug-one-leaderless-partition-stops-a-restarted-source.md) One partition without a leader stops a source that restarts.
- [`own_ids_bury_long_ids`](bug-own-ids-bury-long-ids.md) With `ids: own`, long ids became dead letters.
- [`own_ids_still_collide`](bug-own-ids-still-collide.md) Own ids were not given to every record.
- [`partition_without_a_leader_stops_a_topic_sink`](bug-partition-without-a-leader-stops-a-topic-sink.md) A partition without a leader stopped a topic sink, or had it write a page twice.
- [`paused_node_reorders_a_compacted_topic`](bug-paused-node-reorders-a-compacted-topic.md) A paused node applied a compacted topic's old record after the newest.
- [`redelivered_refusal_counts_after_a_restore`](bug-redelivered-refusal-counts-after-a-restore.md) After a restore, a producer's repeat of a refused event counted beside its retry.
- [`redone_record_counts_again_by_its_letter`](bug-redone-record-counts-again-by-its-letter.md) A record counted twice, by its redo and by its dead letter.
- [`refill_keeps_a_removed_type`](bug-refill-keeps-a-removed-type.md) A refill keeps the data of a removed type.
- [`refill_needs_postgresql_13`](bug-refill-needs-postgresql-13.md) A refill needs PostgreSQL 13.
- [`remade_topic_gets_no_copy`](bug-remade-topic-gets-no-copy.md) A topic that was made again under an idle sink got no copy.
- [`repeatable_read_stops_a_postgres_sink`](bug-repeatable-read-stops-a-postgres-sink.md) Under repeatable read, a sink of several parts stopped and asked for a refill.
- [`repeated_bad_record_stops_a_source`](bug-repeated-bad-record-stops-a-source.md) One bad event that came twice stopped a source for good.
- [`replay_applies_a_refusal_that_was_sent_anew`](bug-replay-applies-a-refusal-that-was-sent-anew.md) A replay applied a refused record that its producer had written anew.
- [`replay_drops_failures_that_a_replay_applied`](bug-replay-drops-failures-that-a-replay-applied.md) A replay dropped records that the last release had applied.
- [`replay_drops_letters_put_back_before_the_upgrade`](bug-replay-drops-letters-put-back-before-the-upgrade.md) A replay applied none of the letters that were put back under 5002eb52.
- [`replayed_retry_calls_under_another_key`](bug-replayed-retry-calls-under-another-key.md) A replayed retry makes its call under another key.
- [`restore_loses_redone_records_for_good`](bug-restore-loses-redone-records-for-good.md) After a restore, records that a redo had applied were gone.
- [`resume_after_a_new_cluster_skips_records`](bug-resume-after-a-new-cluster-skips-records.md) `resume` by a time skipped records if the source had fed a new cluster.
- [`resume_loses_a_backfill`](bug-resume-loses-a-backfill.md) `resume` left out the records of a backfill.
- [`retried_letter_counts_twice_in_another_source`](bug-retried-letter-counts-twice-in-another-source.md) A retried dead letter counted twice in another source.
- [`rolling_id_change_buries_sound_records`](bug-rolling-id-change-buries-sound-records.md) A deploy that moved a message's id made dead letters of sound records.
- [`sink_keeps_states_from_before_a_migrate`](bug-sink-keeps-states-from-before-a-migrate.md) A sink keeps states from before a `Migrate`.
- [`sink_loses_a_carried_field_for_good`](bug-sink-loses-a-carried-field-for-good.md) A rollback took a carried field out of a sink's rows for good.
- [`sink_misses_a_workers_new_default`](bug-sink-misses-a-workers-new-default.md) A sink's rows lacked a worker's new default, and nothing said so.
- [`sink_parts_deadlock_over_swaps`](bug-sink-parts-deadlock-over-swaps.md) Parts of a PostgreSQL sink deadlock while actors swap unique values.
- [`source_stays_with_a_cut_off_broker`](bug-source-stays-with-a-cut-off-broker.md) A source went on fetching from a leader that had been replaced.
- [`sources_in_two_files_give_one_id`](bug-sources-in-two-files-give-one-id.md) Sources in two files can give one actor one id.
- [`stale_rows_stop_a_refilled_sink`](bug-stale-rows-stop-a-refilled-sink.md) The deletion of stale rows holds up a refilled sink.
- [`standby_connector_stops_vacuum`](bug-standby-connector-stops-vacuum.md) A connector that stood by kept the whole database from being vacuumed.
- [`swapped_unique_values_stay_refused`](bug-swapped-unique-values-stay-refused.md) Two rows that swapped unique values stayed refused.
- [`too_few_replicas_abort_a_committed_page`](bug-too-few-replicas-abort-a-committed-page.md) A topic sink lost a committed page in silence if its mending was aborted.
- [`topic_change_puts_off_a_time_out`](bug-topic-change-puts-off-a-time-out.md) A change of topic put a time-out off by an hour.
- [`topic_refill_keeps_an_idle_removed_type`](bug-topic-refill-keeps-an-idle-removed-type.md) A topic's refill keeps an idle type that was removed.
- [`two_bad_records_stop_a_source_for_good`](bug-two-bad-records-stop-a-source-for-good.md) Two bad records stopped a source for good.
- [`two_sources_give_one_actor_one_id`](bug-two-sources-give-one-actor-one-id.md) Two sources of one topic gave one actor the same id.
- [`two_sources_letters_breed`](bug-two-sources-letters-breed.md) The letters of a record that two sources refuse never run out.
- [`two_sources_letters_count_twice_after_a_restore`](bug-two-sources-letters-count-twice-after-a-restore.md) After a restore, a record that two sources had refused counted twice in each.
- [`unnoticed_broker_crash_spoils_a_topic`](bug-unnoticed-broker-crash-spoils-a-topic.md) A broker's crash that the connector missed lost a page's turns, or doubled them.
- [`upgraded_sink_is_never_ready_over_an_old_migrate`](bug-upgraded-sink-is-never-ready-over-an-old-migrate.md) An upgraded sink asks for a refill over an old `Migrate`.
- [`users_transaction_stalls_a_refilled_sink`](bug-users-transaction-stalls-a-refilled-sink.md) A user's open transaction stalls a refilled sink.
