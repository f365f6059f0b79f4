# Stored values and releases

- [`actortest_admits_a_changed_request`](bug-actortest-admits-a-changed-request.md) `actortest` admitted a release that a cluster refuses.
- [`added_field_gets_500_from_old_host`](bug-added-field-gets-500-from-old-host.md) An old host said 500 for an added field.
- [`added_field_undoes_same_meaning`](bug-added-field-undoes-same-meaning.md) An added field undid `SameMeaning`.
- [`address_within_methods_grows`](bug-address-within-methods-grows.md) Within a ByMethods type, an address of four bytes comes back in sixteen.
- [`address_without_a_text_stops_its_actor`](bug-address-without-a-text-stops-its-actor.md) An address without a text stops its actor.
- [`alias_hides_a_renamed_field`](bug-alias-hides-a-renamed-field.md) A Go client that also wrote a field's old name read 0 for 900.
- [`binary_form_resizes_mixed_addresses`](bug-binary-form-resizes-mixed-addresses.md) A binary form does not keep addresses of both lengths.
- [`binary_state_shares_buffer`](bug-binary-state-shares-buffer.md) A binary state that used its buffer again overwrote the host's copy.
- [`binary_views_outgrow_memory`](bug-binary-views-outgrow-memory.md) Reads of binary states were counted by their stored size.
- [`body_field_behind_unmarshaler_is_applied_as_zero`](bug-body-field-behind-unmarshaler-is-applied-as-zero.md) A field that an unmarshaler did not read was applied as zero.
- [`box_leaves_with_a_fee_unpaid`](bug-box-leaves-with-a-fee-unpaid.md) In the example, a box left with a fee unpaid.
- [`bulk_delete_overruns`](bug-bulk-delete-overruns.md) A turn that deleted many large items overran.
- [`bytes_field_lets_a_vast_number_through`](bug-bytes-field-lets-a-vast-number-through.md) A field of bytes let a vast number through.
- [`changed_default_changes_sleeping_actors`](bug-changed-default-changes-sleeping-actors.md) A changed default changed sleeping actors.
- [`changed_methods_misread_their_form`](bug-changed-methods-misread-their-form.md) A release with changed ByMethods methods read 0 for 900.
- [`client_reads_zero_behind_methods`](bug-client-reads-zero-behind-methods.md) A Go client read 0 for a moved field of a ByMethods type or an embedded struct.
- [`client_reads_zero_for_a_field_inside_a_marshaler`](bug-client-reads-zero-for-a-field-inside-a-marshaler.md) A client read 0 for a renamed field inside a marshaler.
- [`client_reads_zero_for_a_field_moved_out_of_a_struct`](bug-client-reads-zero-for-a-field-moved-out-of-a-struct.md) A client read 0 for a field that had moved out of an omitted struct.
- [`convert_back_never_runs`](bug-convert-back-never-runs.md) A conversion back to the first type never ran.
- [`convert_misses_client_body`](bug-convert-misses-client-body.md) A client's fee under an old name, inside a marshaler, was applied as zero.
- [`dataclass_drops_an_undeclared_attribute`](bug-dataclass-drops-an-undeclared-attribute.md) A slip in a dataclass's field was acknowledged and dropped.
- [`decimal_comma_column_loses_its_thousands`](bug-decimal-comma-column-loses-its-thousands.md) One column was read with both decimal marks.
- [`decimal_loses_its_last_zeros`](bug-decimal-loses-its-last-zeros.md) A decimal loses its last zeros.
- [`derived_member_fails_a_newer_client`](bug-derived-member-fails-a-newer-client.md) A newer Go client could not read a state whose marshaler adds a member.
- [`dev_announces_a_removed_node`](bug-dev-announces-a-removed-node.md) `dev` announced a removed node.
- [`digest_spells_out_a_vast_decimal`](bug-digest-spells-out-a-vast-decimal.md) A body of a few bytes made its node write out a vast decimal.
- [`dropped_name_erases_a_later_field`](bug-dropped-name-erases-a-later-field.md) A field whose name was once dropped was erased by the release before.
- [`embedded_pointer_sets_an_omitted_zero`](bug-embedded-pointer-sets-an-omitted-zero.md) An omitted zero behind an embedded pointer became a given one.
- [`embedded_type_is_never_loaded`](bug-embedded-type-is-never-loaded.md) An embedded type's Loaded was not called.
- [`empty_cell_is_read_as_an_old_form`](bug-empty-cell-is-read-as-an-old-form.md) An empty cell made a row pass for an earlier form.
- [`empty_type_grants_all`](bug-empty-type-grants-all.md) An empty --type granted every type.
- [`encrypted_ip_is_never_read_again`](bug-encrypted-ip-is-never-read-again.md) An encrypted address of four bytes was saved and could not be read.
- [`end_deletes_unjudged_items`](bug-end-deletes-unjudged-items.md) `End` deleted items that it had not judged.
- [`end_deletes_unreadable_items`](bug-end-deletes-unreadable-items.md) `End` deleted items whose shape hid what was new in them.
- [`end_overruns_after_a_number_is_widened`](bug-end-overruns-after-a-number-is-widened.md) `End` overran after a number had been widened.
- [`end_refuses_readable_items`](bug-end-refuses-readable-items.md) `End` refused a large collection whose items could all be read.
- [`enum_values_escape_the_load_check`](bug-enum-values-escape-the-load-check.md) With `use_enum_values`, an enum's `_missing_` overwrote a stored name.
- [`fee_never_charged`](bug-fee-never-charged.md) After one huge fee, an account's later fees were never charged.
- [`field_hidden_from_json_is_lost`](bug-field-hidden-from-json-is-lost.md) A field that was hidden from JSON was not stored.
- [`first_reply_is_read_by_a_later_numbering`](bug-first-reply-is-read-by-a-later-numbering.md) A first reply is read by a later numbering.
- [`fix_on_a_dead_node_keeps_its_hold`](bug-fix-on-a-dead-node-keeps-its-hold.md) A fix that was started on a dead node kept the hold of the bad release.
- [`flawed_repeat_breaks_chain`](bug-flawed-repeat-breaks-chain.md) A repeat with an unknown field let its successor overtake.
- [`flight_number_is_a_vast_number`](bug-flight-number-is-a-vast-number.md) A flight's number was refused as a vast number.
- [`fold_beside_a_retyped_enum_is_admitted`](bug-fold-beside-a-retyped-enum-is-admitted.md) A fold was admitted if it also retyped an enum.
- [`foreign_store_tag_loses_a_field`](bug-foreign-store-tag-loses-a-field.md) Another library's tag made the upgrade drop a field.
- [`forget_overlooks_carried_values`](bug-forget-overlooks-carried-values.md) `schema forget` did not count the values that carry a schema's field.
- [`gate_misses_a_converted_number`](bug-gate-misses-a-converted-number.md) The gate missed a Convert that multiplied by another field.
- [`gate_misses_an_omitted_zero`](bug-gate-misses-an-omitted-zero.md) The gate admits a release that takes an omitted 0 of version 11 for a given one.
- [`gos_zero_becomes_a_workers_default`](bug-gos-zero-becomes-a-workers-default.md) Go mailed 0, and a worker saved its own default.
- [`id_from_needs_a_field`](bug-id-from-needs-a-field.md) IDFrom needed a field after all, and the import hid the id.
- [`ids_of_4401034_outlive_an_end`](bug-ids-of-4401034-outlive-an-end.md) Ids from cluster version 2 outlived KeepIDsAfterEnd.
- [`ignored_field_gets_an_event_refused`](bug-ignored-field-gets-an-event-refused.md) Ignored field gets an event refused.
- [`import_refuses_a_recursive_message`](bug-import-refuses-a-recursive-message.md) Import refuses a recursive message.
- [`import_strips_a_renamed_field`](bug-import-strips-a-renamed-field.md) The import took a renamed field for one that the message lacks.
- [`ip_comes_back_in_sixteen_bytes`](bug-ip-comes-back-in-sixteen-bytes.md) An address of four bytes came back in sixteen.
- [`late_check_drops_schemas`](bug-late-check-drops-schemas.md) The check of an index could drop a turn's schema.
- [`late_contact_drops_a_live_member`](bug-late-contact-drops-a-live-member.md) A live member left the view when news of it was late.
- [`later_convert_stops_reads_under_same_meaning`](bug-later-convert-stops-reads-under-same-meaning.md) With `SameMeaning`, a later `Convert` made old values unreadable.
- [`lenient_unmarshaler_refuses_its_default`](bug-lenient-unmarshaler-refuses-its-default.md) A lenient unmarshaler's default was refused.
- [`library_struct_stops_the_upgrade`](bug-library-struct-stops-the-upgrade.md) A library's struct with a hidden field could not be stored in any way.
- [`line_of_refused_rows_blocks_an_unrelated_swap`](bug-line-of-refused-rows-blocks-an-unrelated-swap.md) A line of refused rows kept an unrelated swap refused.
- [`load_check_skips_keys_and_sets`](bug-load-check-skips-keys-and-sets.md) The check of a load skipped keys and members.
- [`long_fraction_stops_every_node`](bug-long-fraction-stops-every-node.md) A long fraction ended every node.
- [`made_up_value_outgrows_memory`](bug-made-up-value-outgrows-memory.md) A made-up value took all the memory of an unchanged program.
- [`marked_foreign_header_is_a_row`](bug-marked-foreign-header-is-a-row.md) Foreign headers that could be told from rows were not.
- [`marshaler_hides_an_omitted_move`](bug-marshaler-hides-an-omitted-move.md) A marshaler hides a move between two omitted fields.
- [`message_of_two_types`](bug-message-of-two-types.md) A Go type that two actor types registered was sent under the wrong name.
- [`misspelt_field_is_applied`](bug-misspelt-field-is-applied.md) A misspelt field got 200, and was applied as zero.
- [`misspelt_rename_imports_zeros`](bug-misspelt-rename-imports-zeros.md) A misspelt --rename imported zeros.
- [`model_serializer_turns_off_every_check`](bug-model-serializer-turns-off-every-check.md) A model's serializer hid its fields from every check.
- [`named_zero_stops_actors_at_the_upgrade`](bug-named-zero-stops-actors-at-the-upgrade.md) An enum whose 0 had been named "unspecified" stopped actors at the upgrade.
- [`null_in_embedded_or_omitted_struct_is_applied`](bug-null-in-embedded-or-omitted-struct-is-applied.md) A null in an embedded or omitted struct was applied as zero.
- [`old_addresses_fail_every_turn`](bug-old-addresses-fail-every-turn.md) After the upgrade, an unchanged program could add no address.
- [`old_client_reads_zero`](bug-old-client-reads-zero.md) An older Go client can still read 0 for a moved field.
- [`old_host_ends_actor_with_newer_items`](bug-old-host-ends-actor-with-newer-items.md) An old host ended an actor whose items it could not read.
- [`old_host_erases_an_empty_list`](bug-old-host-erases-an-empty-list.md) An old host erased an empty list.
- [`old_host_erases_an_enums_first_name`](bug-old-host-erases-an-enums-first-name.md) Viewers became admins when an enum was sorted.
- [`old_host_misreads_a_converted_value`](bug-old-host-misreads-a-converted-value.md) An old host read a value from after its conversion.
- [`old_host_pads_a_list_beside_a_cache`](bug-old-host-pads-a-list-beside-a-cache.md) An old host pads a list beside a cache.
- [`old_node_is_given_newer_values`](bug-old-node-is-given-newer-values.md) An old node kept shards that it could not read, beside a new one that could.
- [`old_node_overwrites_newer_item`](bug-old-node-overwrites-newer-item.md) An old host overwrote an item that it could not read.
- [`old_outline_zeroes_a_moved_field`](bug-old-outline-zeroes-a-moved-field.md) A client that outlived two deploys read 0 for a moved field.
- [`old_value_is_misread`](bug-old-value-is-misread.md) An old value is misread after its type has changed.
- [`omitted_amount_with_other_go_fields_stops_reads`](bug-omitted-amount-with-other-go-fields-stops-reads.md) An omitted amount with other Go fields stopped a client's reads.
- [`omitted_enum_is_misread`](bug-omitted-enum-is-misread.md) An omitted enum is misread.
- [`omitted_new_field_hides_a_move`](bug-omitted-new-field-hides-a-move.md) A Go client read 0 for a field whose successor was omitted.
- [`omitted_zero_counts_as_given`](bug-omitted-zero-counts-as-given.md) An omitted 0 of version 11 counts as given.
- [`openapi_misdescribes_fields`](bug-openapi-misdescribes-fields.md) /openapi.json described some fields wrongly.
- [`openapi_of_linked_types`](bug-openapi-of-linked-types.md) One request for /openapi.json could take all memory.
- [`other_fields_enum_stops_an_actor`](bug-other-fields-enum-stops-an-actor.md) Another field's enum stopped an actor.
- [`overrun_job_is_written_twice`](bug-overrun-job-is-written-twice.md) Two goroutines wrote whether an overrun job was slow.
- [`parked_answer_loses_to_timeout`](bug-parked-answer-loses-to-timeout.md) An answer that came in time lost to its time-out.
- [`probes_repeat_a_slow_number`](bug-probes-repeat-a-slow-number.md) The checks of a body read a slow number thousands of times.
- [`python_any_rounds_numbers`](bug-python-any-rounds-numbers.md) Any JSON in Python rounded its numbers.
- [`python_cuts_a_times_nanoseconds`](bug-python-cuts-a-times-nanoseconds.md) Python cut a time's nanoseconds.
- [`python_equality_hides_lost_fields`](bug-python-equality-hides-lost-fields.md) A model's own equality passed for proof that it was saved whole.
- [`python_index_changes_the_state`](bug-python-index-changes-the-state.md) An index's sort() was saved.
- [`quoted_null_is_applied_as_zero`](bug-quoted-null-is-applied-as-zero.md) "null" in a field with the option string was applied as zero.
- [`raw_json_counts_against_the_limit`](bug-raw-json-counts-against-the-limit.md) Indented raw JSON counted for more than it was.
- [`releases_with_one_schema_are_confused`](bug-releases-with-one-schema-are-confused.md) Two releases with one schema are taken for each other.
- [`removal_passes_for_a_rollback`](bug-removal-passes-for-a-rollback.md) A release that removes a field or a message passes for a rollback.
- [`renamed_schema_stops_a_guarded_sink`](bug-renamed-schema-stops-a-guarded-sink.md) A renamed schema stops a guarded sink.
- [`renumbered_enum_changes_a_clients_message`](bug-renumbered-enum-changes-a-clients-message.md) A renumbered enum changes a client's message.
- [`respelled_default_stops_every_turn`](bug-respelled-default-stops-every-turn.md) A default that its type respells stopped every turn.
- [`retired_convert_hides_the_next_one`](bug-retired-convert-hides-the-next-one.md) A retired conversion got the next one refused.
- [`retry_of_retired_message_says_not_applied`](bug-retry-of-retired-message-says-not-applied.md) The retry of an applied message got 404 after a release.
- [`retyped_decimal_says_id_reused`](bug-retyped-decimal-says-id-reused.md) A redelivery got id_reused after a decimal was retyped.
- [`retyped_word_passes_every_check`](bug-retyped-word-passes-every-check.md) A retyped word passed every check.
- [`rollback_to_a_set_drops_repeats`](bug-rollback-to-a-set-drops-repeats.md) A rollback from a list to a set dropped repeats.
- [`rollback_turns_minus_zero_into_zero`](bug-rollback-turns-minus-zero-into-zero.md) A rollback turned a new field's -0 into 0.
- [`salvage_keeps_actors_without_their_schema`](bug-salvage-keeps-actors-without-their-schema.md) A salvage kept new actors whose values had lost their schema.
- [`schema_check_skips_sealed_values`](bug-schema-check-skips-sealed-values.md) The check of a rollback called safe what it had not read.
- [`serializer_hides_a_set_from_the_gate`](bug-serializer-hides-a-set-from-the-gate.md) A serializer hid a set from the gate.
- [`settings_are_misread`](bug-settings-are-misread.md) Settings as people type them were taken for something else.
- [`shortened_list_escapes_the_load_check`](bug-shortened-list-escapes-the-load-check.md) The check of a load skipped a list that a validator had shortened.
- [`sink_keeps_the_form_of_a_migrate_taken_back`](bug-sink-keeps-the-form-of-a-migrate-taken-back.md) A sink keeps the form of a `Migrate` that was taken back.
- [`slow_views_outgrow_memory`](bug-slow-views-outgrow-memory.md) Slow reads of binary states can all overdraw the workspace at once.
- [`sql_null_hides_a_sealed_types_fields`](bug-sql-null-hides-a-sealed-types-fields.md) A sql.Null hid a new field of a sealed type.
- [`stop_in_a_rebalance_is_unclean_in_silence`](bug-stop-in-a-rebalance-is-unclean-in-silence.md) A stop during a rebalance was unclean in silence.
- [`stricter_unmarshaler_calls_an_id_reused`](bug-stricter-unmarshaler-calls-an-id-reused.md) A stricter release called a redelivery's id reused.
- [`sweep_lists_only_some_old_values`](bug-sweep-lists-only-some-old-values.md) The sweep listed only some of the old values that it left.
- [`time_out_stalls_sound_shard`](bug-time-out-stalls-sound-shard.md) One caller's time-out stalled a sound shard for up to two seconds.
- [`tiny_floats_switch_to_a_decoder_that_differs`](bug-tiny-floats-switch-to-a-decoder-that-differs.md) Many tiny floats switched to a decoder that differs.
- [`trimmed_list_is_read_without_its_serializer`](bug-trimmed-list-is-read-without-its-serializer.md) A trimmed list was checked without its serializer.
- [`typed_feed_zeroes_a_renamed_field`](bug-typed-feed-zeroes-a-renamed-field.md) A typed feed gave zeros for a renamed field.
- [`typed_read_zeroes_a_hidden_field`](bug-typed-read-zeroes-a-hidden-field.md) A Go client read 0 for a field that JSON passes over.
- [`typed_read_zeroes_binary_state`](bug-typed-read-zeroes-binary-state.md) A typed read gave a binary state as zero.
- [`typed_send_drops_a_hidden_field`](bug-typed-send-drops-a-hidden-field.md) A Go client sent 0 for a field that JSON passes over.
- [`typescript_getter_becomes_zero`](bug-typescript-getter-becomes-zero.md) TypeScript left a getter's value out of a body.
- [`typescript_nan_becomes_zero`](bug-typescript-nan-becomes-zero.md) TypeScript sent NaN as null, which was saved as 0.
- [`unmarshaler_shares_host_bytes`](bug-unmarshaler-shares-host-bytes.md) An unmarshaler that kept its slice let a handler edit the host's copy of the state.
- [`unmarshaler_zeroes_a_renamed_field`](bug-unmarshaler-zeroes-a-renamed-field.md) A client read 0 for a renamed field of a type with an unmarshaler.
- [`unreadable_retry_is_called_reused`](bug-unreadable-retry-is-called-reused.md) A retry that could not be read was called another message.
- [`unset_decimal_stops_being_zero`](bug-unset-decimal-stops-being-zero.md) A decimal that nobody set stopped being unset.
- [`unset_enum_is_saved_and_never_shown`](bug-unset-enum-is-saved-and-never-shown.md) A state was saved that no reader could be given.
- [`upgrade_sets_an_omitted_field`](bug-upgrade-sets-an-omitted-field.md) A save turned an unset value into an empty one.
- [`upgrade_stops_an_actor_by_a_map_key`](bug-upgrade-stops-an-actor-by-a-map-key.md) A map's key stopped its actor from saving.
- [`upgrade_strands_a_set_with_repeats`](bug-upgrade-strands-a-set-with-repeats.md) The upgrade stranded a set that was stored with repeats.
- [`urgent_job_makes_a_queue_overrun`](bug-urgent-job-makes-a-queue-overrun.md) One job at the front made a queue's turns overrun again.
- [`validators_rename_is_taken_for_a_loss`](bug-validators-rename-is-taken-for-a-loss.md) A validator's rename of an enum's member was taken for a loss.
- [`value_from_before_a_fold_is_refused`](bug-value-from-before-a-fold-is-refused.md) After the upgrade, a value from before a folded field is refused.
- [`vast_number_inside_a_text`](bug-vast-number-inside-a-text.md) A number inside a text ended every node, and a checksum was refused as one.
- [`whole_number_with_point_counts_twice`](bug-whole-number-with-point-counts-twice.md) An id that was saved again as 7.0 counted twice.
- [`widened_float_says_id_reused`](bug-widened-float-says-id-reused.md) A redelivery got id_reused after a float was widened.
- [`withdrawn_canary_bars_a_restore`](bug-withdrawn-canary-bars-a-restore.md) A withdrawn release barred the restore under the release that the cluster ran.
- [`workspace_stall`](bug-workspace-stall.md) One failed send stopped every turn over 1 KiB on its host.
- [`zero_under_replicated_stops_the_cluster`](bug-zero-under-replicated-stops-the-cluster.md) With no shard under-replicated, stopping a node stopped the cluster.
- [`added_field_makes_converted_items_unreadable`](bug-added-field-makes-converted-items-unreadable.md) Adding a field beside a kept `Convert` made items unreadable. **Superseded:** [stamps and probes](../README.md#superseded).
- [`added_field_sends_values_to_old_convert`](bug-added-field-sends-values-to-old-convert.md) A new field sent stored values to an old `Convert`. **Superseded:** [stamps and probes](../README.md#superseded).
- [`added_field_stops_values_beside_a_convert`](bug-added-field-stops-values-beside-a-convert.md) An added field stopped the values that were saved beside a `Convert`. **Superseded:** [stamps and probes](../README.md#superseded).
- [`back_pointer_leaves_a_field_unguarded`](bug-back-pointer-leaves-a-field-unguarded.md) A cycle left a field of a binary state unguarded. **Superseded:** [stamps and probes](../README.md#superseded).
- [`binary_enum_passes_for_derived`](bug-binary-enum-passes-for-derived.md) An enum in a binary form may pass for derived, and be read as another. **Superseded:** [stamps and probes](../README.md#superseded).
- [`binary_state_with_equal_loses_new_field`](bug-binary-state-with-equal-loses-new-field.md) A binary state with `Equal` lost a new field. **Superseded:** [stamps and probes](../README.md#superseded).
- [`bytes_misread_as_raw_message`](bug-bytes-misread-as-raw-message.md) Bytes were misread as raw JSON. **Superseded:** [stamps and probes](../README.md#superseded).
- [`changed_form_of_another_package_is_misread`](bug-changed-form-of-another-package-is-misread.md) A changed form of another package's type was misread. **Superseded:** [stamps and probes](../README.md#superseded).
- [`clock_member_doubts_another_field`](bug-clock-member-doubts-another-field.md) A member from the clock casts doubt on another field. **Superseded:** [stamps and probes](../README.md#superseded).
- [`clock_member_hides_list_field`](bug-clock-member-hides-list-field.md) One member from the clock excused every loss in its list. **Superseded:** [stamps and probes](../README.md#superseded).
- [`cmp_passes_for_equality`](bug-cmp-passes-for-equality.md) A method `Cmp` passed for equality. **Superseded:** [stamps and probes](../README.md#superseded).
- [`constant_graph_hides_later_nils`](bug-constant-graph-hides-later-nils.md) A constant graph hides the nils that come after it. **Superseded:** [stamps and probes](../README.md#superseded).
- [`convert_fails_for_list_in_map_order`](bug-convert-fails-for-list-in-map-order.md) A `Convert` could not run on a list in a map's order. **Superseded:** [stamps and probes](../README.md#superseded).
- [`convert_refuses_values_from_before_its_field`](bug-convert-refuses-values-from-before-its-field.md) A `Convert` refused values from before its field. **Superseded:** [stamps and probes](../README.md#superseded).
- [`convert_skipped`](bug-convert-skipped.md) A renamed field that had no value skipped its Convert. **Superseded:** [stamps and probes](../README.md#superseded).
- [`copied_table_stops_an_upgrade`](bug-copied-table-stops-an-upgrade.md) A handler's copy of a table stopped an unchanged program after the upgrade. **Superseded:** [stamps and probes](../README.md#superseded).
- [`dash_tag_hides_a_lost_gob_field`](bug-dash-tag-hides-a-lost-gob-field.md) The tag "-" hid the loss of a field within a gob. **Superseded:** [stamps and probes](../README.md#superseded).
- [`deep_nil_is_read_as_zero`](bug-deep-nil-is-read-as-zero.md) A nil beneath three marshalers was read as zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`default_added_to_an_unmarshaler_replaces_a_zero`](bug-default-added-to-an-unmarshaler-replaces-a-zero.md) A default that was added to an unmarshaler replaced a stored zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`derived_field_in_form_stops_actor`](bug-derived-field-in-form-stops-actor.md) A derived field stops its actor if the form is encrypted, or holds that field too. **Superseded:** [stamps and probes](../README.md#superseded).
- [`derived_interface_stops_actor`](bug-derived-interface-stops-actor.md) A derived interface that had become nil stopped its binary state. **Superseded:** [stamps and probes](../README.md#superseded).
- [`derived_member_marked_kept`](bug-derived-member-marked-kept.md) A derived member was marked as kept, and its actor stopped. **Superseded:** [stamps and probes](../README.md#superseded).
- [`digest_writes_out_a_vast_float`](bug-digest-writes-out-a-vast-float.md) A digest wrote out a vast `big.Float`. **Superseded:** [stamps and probes](../README.md#superseded).
- [`dropped_field_in_list_form_stops_actor`](bug-dropped-field-in-list-form-stops-actor.md) `actor.Dropped` did not work in a map that is written as a list. **Superseded:** [stamps and probes](../README.md#superseded).
- [`dropped_in_one_kind_erases_anothers_field`](bug-dropped-in-one-kind-erases-anothers-field.md) A field that one kind had dropped erased another kind's. **Superseded:** [stamps and probes](../README.md#superseded).
- [`dropped_tagged_struct_beside_a_table_waits`](bug-dropped-tagged-struct-beside-a-table-waits.md) A gob that drops a tagged struct beside a table waits. **Superseded:** [stamps and probes](../README.md#superseded).
- [`dropped_zero_struct_beside_a_table_waits`](bug-dropped-zero-struct-beside-a-table-waits.md) A gob could not drop a zero struct and lose a table at once. **Superseded:** [stamps and probes](../README.md#superseded).
- [`embedded_interned_terms_lose_their_nils`](bug-embedded-interned-terms-lose-their-nils.md) An embedded struct that is interned loses its nils. **Superseded:** [stamps and probes](../README.md#superseded).
- [`empty_list_makes_an_added_version_wait`](bug-empty-list-makes-an-added-version-wait.md) An empty list made an added version wait. **Superseded:** [stamps and probes](../README.md#superseded).
- [`empty_number_stops_a_binary_state`](bug-empty-number-stops-a-binary-state.md) An empty number stops a binary state. **Superseded:** [stamps and probes](../README.md#superseded).
- [`encrypted_part_hides_new_field`](bug-encrypted-part-hides-new-field.md) An encrypted part hid a new field. **Superseded:** [stamps and probes](../README.md#superseded).
- [`enum_cannot_stop_writing_its_zero`](bug-enum-cannot-stop-writing-its-zero.md) An enum could not stop writing its zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`enum_zero_still_changes_its_name`](bug-enum-zero-still-changes-its-name.md) An omitted enum's zero still changed its name. **Superseded:** [stamps and probes](../README.md#superseded).
- [`equal_lets_an_old_host_erase_a_zero`](bug-equal-lets-an-old-host-erase-a-zero.md) A method Equal let an old host erase a zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`field_inserted_in_a_tuple`](bug-field-inserted-in-a-tuple.md) A field that was inserted in a tuple read the next one's element. **Superseded:** [stamps and probes](../README.md#superseded).
- [`first_digests_range_over_a_shared_map`](bug-first-digests-range-over-a-shared-map.md) The first digests ranged over a map that other goroutines write. **Superseded:** [stamps and probes](../README.md#superseded).
- [`float_rounds_a_stored_integer`](bug-float-rounds-a-stored-integer.md) A float rounded a stored integer. **Superseded:** [stamps and probes](../README.md#superseded).
- [`gained_default_is_refused_despite_its_tag`](bug-gained-default-is-refused-despite-its-tag.md) A new field's default was refused despite its tag. **Superseded:** [stamps and probes](../README.md#superseded).
- [`go_rename_changes_raw_json`](bug-go-rename-changes-raw-json.md) Raw JSON was respelled when a Go field was renamed. **Superseded:** [stamps and probes](../README.md#superseded).
- [`gob_cannot_lose_a_cache_and_gain_an_array`](bug-gob-cannot-lose-a-cache-and-gain-an-array.md) A gob could not lose a cache and gain an array in one release. **Superseded:** [stamps and probes](../README.md#superseded).
- [`gob_in_an_envelope_cannot_lose_a_cache`](bug-gob-in-an-envelope-cannot-lose-a-cache.md) A gob in an envelope could not lose a cache. **Superseded:** [stamps and probes](../README.md#superseded).
- [`gob_interface_hides_a_lost_amount`](bug-gob-interface-hides-a-lost-amount.md) An interface in a gob hid a lost amount. **Superseded:** [stamps and probes](../README.md#superseded).
- [`gob_rename_empties_library_value`](bug-gob-rename-empties-library-value.md) A Go rename emptied an address in a gob. **Superseded:** [stamps and probes](../README.md#superseded).
- [`gob_rename_of_the_same_length_loses_an_amount`](bug-gob-rename-of-the-same-length-loses-an-amount.md) A rename in a gob lost the amounts of one size. **Superseded:** [stamps and probes](../README.md#superseded).
- [`gob_rename_reads_nil_as_zero`](bug-gob-rename-reads-nil-as-zero.md) A nil in a binary state was read as zero after a rename. **Superseded:** [stamps and probes](../README.md#superseded).
- [`gob_state_cannot_drop_a_field`](bug-gob-state-cannot-drop-a-field.md) A gob state could not drop a field as advised. **Superseded:** [stamps and probes](../README.md#superseded).
- [`gob_state_overruns_from_version_8`](bug-gob-state-overruns-from-version-8.md) A large binary state overran from cluster version 8. **Superseded:** [stamps and probes](../README.md#superseded).
- [`gob_state_with_derived_field_stops_at_failover`](bug-gob-state-with-derived-field-stops-at-failover.md) A gob state with a derived field stopped after a restart. **Superseded:** [stamps and probes](../README.md#superseded).
- [`gob_struct_cannot_become_a_pointer`](bug-gob-struct-cannot-become-a-pointer.md) In a binary state, a struct cannot become a pointer. **Superseded:** [stamps and probes](../README.md#superseded).
- [`grown_gob_hides_a_lost_field`](bug-grown-gob-hides-a-lost-field.md) A gob that grows hides a lost field. **Superseded:** [stamps and probes](../README.md#superseded).
- [`held_sum_vouches_for_a_stored_zero`](bug-held-sum-vouches-for-a-stored-zero.md) A digest of what fields held let a new default replace a stored zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`held_sums_follow_back_pointers`](bug-held-sums-follow-back-pointers.md) The digests of omitted fields followed pointers back. **Superseded:** [stamps and probes](../README.md#superseded).
- [`hidden_field_passes_for_its_equal`](bug-hidden-field-passes-for-its-equal.md) A hidden field passed for its equal. **Superseded:** [stamps and probes](../README.md#superseded).
- [`indented_raw_json_overfills_a_turn`](bug-indented-raw-json-overfills-a-turn.md) Indented raw JSON overfilled a turn. **Superseded:** [stamps and probes](../README.md#superseded).
- [`inserted_field_reads_other_bytes`](bug-inserted-field-reads-other-bytes.md) A field in the middle of a handwritten form may read the bytes of others. **Superseded:** [stamps and probes](../README.md#superseded).
- [`inserted_raw_field_takes_anothers_original`](bug-inserted-raw-field-takes-anothers-original.md) An inserted raw field takes another's value. **Superseded:** [stamps and probes](../README.md#superseded).
- [`json_state_ranges_over_a_shared_map`](bug-json-state-ranges-over-a-shared-map.md) The checks of a JSON value range over a map that other goroutines write. **Superseded:** [stamps and probes](../README.md#superseded).
- [`json_union_escapes_its_stamp`](bug-json-union-escapes-its-stamp.md) A union in JSON escaped its stamp. **Superseded:** [stamps and probes](../README.md#superseded).
- [`large_union_state_overruns_after_the_upgrade`](bug-large-union-state-overruns-after-the-upgrade.md) A large JSON state with unions overran after the upgrade. **Superseded:** [stamps and probes](../README.md#superseded).
- [`late_migrate_runs_on_new_actors`](bug-late-migrate-runs-on-new-actors.md) A late migration runs on actors that are already in the new type. **Superseded:** [stamps and probes](../README.md#superseded).
- [`late_migration_strands_new_actors`](bug-late-migration-strands-new-actors.md) A late migration stopped the actors that were begun without it. **Superseded:** [stamps and probes](../README.md#superseded).
- [`lenient_enum_passes_for_derived`](bug-lenient-enum-passes-for-derived.md) A lenient enum with unusual numbers may read a later name as its default. **Superseded:** [stamps and probes](../README.md#superseded).
- [`list_in_map_order_hides_new_field`](bug-list-in-map-order-hides-new-field.md) A list in a map's order hid a new field. **Superseded:** [stamps and probes](../README.md#superseded).
- [`lock_hides_a_nil`](bug-lock-hides-a-nil.md) A lock hides an omitted nil. **Superseded:** [stamps and probes](../README.md#superseded).
- [`lock_respells_raw_json`](bug-lock-respells-raw-json.md) Raw JSON behind a lock comes back in another spelling. **Superseded:** [stamps and probes](../README.md#superseded).
- [`long_list_leaves_a_field_unguarded`](bug-long-list-leaves-a-field-unguarded.md) A long linked list left a field of a binary state unguarded. **Superseded:** [stamps and probes](../README.md#superseded).
- [`many_kinds_hide_a_field`](bug-many-kinds-hide-a-field.md) In a list of very many kinds, an old host dropped a newer zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`many_union_items_overrun_after_the_upgrade`](bug-many-union-items-overrun-after-the-upgrade.md) A turn that puts many unions overruns after the upgrade. **Superseded:** [stamps and probes](../README.md#superseded).
- [`marshaler_bars_rollback_of_a_pointer`](bug-marshaler-bars-rollback-of-a-pointer.md) JSON methods barred the roll-back from `*int` to `int`. **Superseded:** [stamps and probes](../README.md#superseded).
- [`marshaler_changes_a_meaning_unseen`](bug-marshaler-changes-a-meaning-unseen.md) A marshaler changes a value's meaning, and no stamp shows it. **Superseded:** [stamps and probes](../README.md#superseded).
- [`marshaler_drops_zero`](bug-marshaler-drops-zero.md) Behind a marshaler, an old host dropped a newer field that was false, 0 or "". **Superseded:** [stamps and probes](../README.md#superseded).
- [`marshaler_erases_explicit_zero`](bug-marshaler-erases-explicit-zero.md) A marshaler hid a pointer from the stamps. **Superseded:** [stamps and probes](../README.md#superseded).
- [`marshaler_with_clock`](bug-marshaler-with-clock.md) A marshaler that showed a figure from the clock stopped its actor for good. **Superseded:** [stamps and probes](../README.md#superseded).
- [`moved_state_finds_a_field_empty`](bug-moved-state-finds-a-field-empty.md) A state that had moved to another package found a field empty. **Superseded:** [stamps and probes](../README.md#superseded).
- [`moved_type_stops_a_binary_state`](bug-moved-type-stops-a-binary-state.md) A type that moved to another package stopped a binary state. **Superseded:** [stamps and probes](../README.md#superseded).
- [`namesake_hides_a_lost_field`](bug-namesake-hides-a-lost-field.md) A field of the same name hides one that a binary state has lost. **Superseded:** [stamps and probes](../README.md#superseded).
- [`namesake_tries_regress`](bug-namesake-tries-regress.md) The tries of 66da3db misread, stopped or hung types that were sound. **Superseded:** [stamps and probes](../README.md#superseded).
- [`nested_derived_field_stops_actor`](bug-nested-derived-field-stops-actor.md) A nested field that a binary state worked out from the clock stopped its actor. **Superseded:** [stamps and probes](../README.md#superseded).
- [`new_default_replaces_a_stored_zero`](bug-new-default-replaces-a-stored-zero.md) A new default replaced a stored zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`nil_element_is_read_as_zero`](bug-nil-element-is-read-as-zero.md) A binary state's nil element was read as zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`nil_rat_is_read_as_zero`](bug-nil-rat-is-read-as-zero.md) A nil `*big.Rat` was read as 0. **Superseded:** [stamps and probes](../README.md#superseded).
- [`null_is_read_as_empty_struct`](bug-null-is-read-as-empty-struct.md) A nil pointer was read as an empty struct. **Superseded:** [stamps and probes](../README.md#superseded).
- [`null_rename_reads_as_zero`](bug-null-rename-reads-as-zero.md) An old host read a renamed field that was null as zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_convert_takes_newer_message`](bug-old-convert-takes-newer-message.md) An old map form swallowed a new field. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_drops_explicit_null`](bug-old-host-drops-explicit-null.md) An old host dropped an explicit null. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_erases_a_bit_within_a_gob`](bug-old-host-erases-a-bit-within-a-gob.md) An old host erased a bit within a gob. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_erases_a_hidden_pointer_to_zero`](bug-old-host-erases-a-hidden-pointer-to-zero.md) An old host erased a hidden pointer to a zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_erases_a_pointer_into_a_table`](bug-old-host-erases-a-pointer-into-a-table.md) An old host erased a pointer into a table. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_erases_a_times_offset`](bug-old-host-erases-a-times-offset.md) An old host erased the offset of a time. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_erases_a_zero_at_the_end_of_a_form`](bug-old-host-erases-a-zero-at-the-end-of-a-form.md) An old host erased a zero at the end of a binary form. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_erases_an_encrypted_field`](bug-old-host-erases-an-encrypted-field.md) An old host erased a field within an encrypted form. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_erases_explicit_zero`](bug-old-host-erases-explicit-zero.md) An old host erased an explicit zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_erases_field_of_another_package`](bug-old-host-erases-field-of-another-package.md) An old host erased a field of another package's type. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_erases_library_value_in_gob`](bug-old-host-erases-library-value-in-gob.md) An old host erased a library's value in a gob state. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_fills_in_an_unset_field`](bug-old-host-fills-in-an-unset-field.md) An old host filled in a field that was not set. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_merges_keys_of_a_gob_map`](bug-old-host-merges-keys-of-a-gob-map.md) An old host merged the keys of a gob's map. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_pads_a_list_and_prunes_a_map`](bug-old-host-pads-a-list-and-prunes-a-map.md) An old host padded a list, and pruned a map. **Superseded:** [stamps and probes](../README.md#superseded).
- [`old_host_turns_zero_into_nil`](bug-old-host-turns-zero-into-nil.md) A zero that passed through a pointer could not be read again. **Superseded:** [stamps and probes](../README.md#superseded).
- [`omitted_array_of_nils_is_read_as_zeros`](bug-omitted-array-of-nils-is-read-as-zeros.md) An omitted array of nil pointers was read as zeros. **Superseded:** [stamps and probes](../README.md#superseded).
- [`omitted_nil_is_read_as_zero`](bug-omitted-nil-is-read-as-zero.md) An omitted nil was read as zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`omitted_struct_erases_explicit_zero`](bug-omitted-struct-erases-explicit-zero.md) An omitted struct erases a pointer to zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`omitted_text_becomes_year_one`](bug-omitted-text-becomes-year-one.md) An omitted text came back as the year 1. **Superseded:** [stamps and probes](../README.md#superseded).
- [`omitzero_on_an_optional_stops_its_actor`](bug-omitzero-on-an-optional-stops-its-actor.md) To take `omitzero` off an optional stopped its actor. **Superseded:** [stamps and probes](../README.md#superseded).
- [`owed_migrate_is_passed_over`](bug-owed-migrate-is-passed-over.md) A migration that was owed was passed over. **Superseded:** [stamps and probes](../README.md#superseded).
- [`pointer_into_a_table_passes_for_a_new_field`](bug-pointer-into-a-table-passes-for-a-new-field.md) A pointer into a table passed for a new field. **Superseded:** [stamps and probes](../README.md#superseded).
- [`raw_message_changes`](bug-raw-message-changes.md) A `json.RawMessage` came back as other bytes. **Superseded:** [stamps and probes](../README.md#superseded).
- [`raw_message_hides_binary_field`](bug-raw-message-hides-binary-field.md) A `json.RawMessage` switched off its neighbours' digests. **Superseded:** [stamps and probes](../README.md#superseded).
- [`renamed_field_escapes_its_digests`](bug-renamed-field-escapes-its-digests.md) A renamed field of a binary state escaped its digests. **Superseded:** [stamps and probes](../README.md#superseded).
- [`renamed_fields_are_refused`](bug-renamed-fields-are-refused.md) A nil was refused, since any of two fields might have had it. **Superseded:** [stamps and probes](../README.md#superseded).
- [`renamed_kind_loses_its_nils`](bug-renamed-kind-loses-its-nils.md) A union's kind lost its nils when it was renamed. **Superseded:** [stamps and probes](../README.md#superseded).
- [`renumbered_enum_changes_an_omitted_zero`](bug-renumbered-enum-changes-an-omitted-zero.md) A renumbered enum changed the meaning of an omitted zero. **Superseded:** [stamps and probes](../README.md#superseded).
- [`reordered_list_loses_marks`](bug-reordered-list-loses-marks.md) A lenient enum in a list that is written in another order was read as its default. **Superseded:** [stamps and probes](../README.md#superseded).
- [`retype_is_misread`](bug-retype-is-misread.md) A change from string to []byte, or within a binary form, misread stored values. **Superseded:** [stamps and probes](../README.md#superseded).
- [`rollback_of_an_array_of_pointers_waits`](bug-rollback-of-an-array-of-pointers-waits.md) The rollback of an array of pointers waits. **Superseded:** [stamps and probes](../README.md#superseded).
- [`rollback_strands_new_actors`](bug-rollback-strands-new-actors.md) A rollback stops the actors that a release without its `Migrate` began. **Superseded:** [stamps and probes](../README.md#superseded).
- [`runtime_upgrade_stops_a_working_program`](bug-runtime-upgrade-stops-a-working-program.md) An upgrade of the runtime stopped a program that had not changed. **Superseded:** [stamps and probes](../README.md#superseded).
- [`save_enters_a_table_behind_a_lock`](bug-save-enters-a-table-behind-a-lock.md) A save entered a table behind a lock. **Superseded:** [stamps and probes](../README.md#superseded).
- [`save_enters_an_embedded_table`](bug-save-enters-an-embedded-table.md) A save entered an embedded table. **Superseded:** [stamps and probes](../README.md#superseded).
- [`save_probe_hangs`](bug-save-probe-hangs.md) A save hangs if a marshaler loops on a value that the program never makes. **Superseded:** [stamps and probes](../README.md#superseded).
- [`saved_floats_stop_their_actor`](bug-saved-floats-stop-their-actor.md) A state of tiny floats could be saved and never read. **Superseded:** [stamps and probes](../README.md#superseded).
- [`second_digests_range_over_a_shared_map`](bug-second-digests-range-over-a-shared-map.md) The second digests ranged over a map that other goroutines write. **Superseded:** [stamps and probes](../README.md#superseded).
- [`set_reorders_a_list`](bug-set-reorders-a-list.md) A set that is written in any order reorders another release's list. **Superseded:** [stamps and probes](../README.md#superseded).
- [`shared_default_hides_a_stored_map`](bug-shared-default-hides-a-stored-map.md) A shared default hid a stored map. **Superseded:** [stamps and probes](../README.md#superseded).
- [`shared_default_passes_for_a_map_of_its_size`](bug-shared-default-passes-for-a-map-of-its-size.md) A shared default passed for a map of its size. **Superseded:** [stamps and probes](../README.md#superseded).
- [`shifted_reader_moves_an_address`](bug-shifted-reader-moves-an-address.md) A shifted reader moved an address without a text. **Superseded:** [stamps and probes](../README.md#superseded).
- [`sound_changes_are_newly_refused`](bug-sound-changes-are-newly-refused.md) A sound change is refused, since a fix for a loss. **Superseded:** [stamps and probes](../README.md#superseded).
- [`stamps_and_scopes_outgrow_a_turn`](bug-stamps-and-scopes-outgrow-a-turn.md) Stamps and scopes both counted on the same room. **Superseded:** [stamps and probes](../README.md#superseded).
- [`stored_field_passes_for_derived`](bug-stored-field-passes-for-derived.md) A stored field passed for a derived one. **Superseded:** [stamps and probes](../README.md#superseded).
- [`table_without_a_map_is_walked`](bug-table-without-a-map-is-walked.md) A table without a map is walked. **Superseded:** [stamps and probes](../README.md#superseded).
- [`text_read_as_quoted_number_loses_its_zeros`](bug-text-read-as-quoted-number-loses-its-zeros.md) A text that was read as a quoted number lost its zeros. **Superseded:** [stamps and probes](../README.md#superseded).
- [`time_loses_its_offset`](bug-time-loses-its-offset.md) A time lost its offset. **Superseded:** [stamps and probes](../README.md#superseded).
- [`traded_pointers_pass_for_a_rename`](bug-traded-pointers-pass-for-a-rename.md) Two fields that trade a pointer pass for renamed ones. **Superseded:** [stamps and probes](../README.md#superseded).
- [`tuple_that_ends_in_zero_is_refused`](bug-tuple-that-ends-in-zero-is-refused.md) A tuple that ended in zero was refused. **Superseded:** [stamps and probes](../README.md#superseded).
- [`unmarked_string_is_retyped`](bug-unmarked-string-is-retyped.md) A string with no mark is still misread after a change to `[]byte`. **Superseded:** [stamps and probes](../README.md#superseded).
- [`unmarshaler_only`](bug-unmarshaler-only.md) A type with only an unmarshaler changed stored values in silence. **Superseded:** [stamps and probes](../README.md#superseded).
- [`unsaved_field_stops_its_actor`](bug-unsaved-field-stops-its-actor.md) A change to a field that is never stored stopped its actor. **Superseded:** [stamps and probes](../README.md#superseded).
- [`unstamped_value_is_misread`](bug-unstamped-value-is-misread.md) A value without a stamp can still be misread. **Superseded:** [stamps and probes](../README.md#superseded).
- [`unstored_nil_stops_a_deploy`](bug-unstored-nil-stops-a-deploy.md) A nil that is not stored stops a deploy. **Superseded:** [stamps and probes](../README.md#superseded).
- [`unstored_table_stops_a_deploy`](bug-unstored-table-stops-a-deploy.md) A table that is not stored stopped a deploy. **Superseded:** [stamps and probes](../README.md#superseded).
- [`widened_uint8_list_stops_its_actor`](bug-widened-uint8-list-stops-its-actor.md) A list of uint8 cannot be widened. **Superseded:** [stamps and probes](../README.md#superseded).
- [`wire_struct_hides_a_retype`](bug-wire-struct-hides-a-retype.md) A marshaler's second struct hides a retyped field. **Superseded:** [stamps and probes](../README.md#superseded).
- [`zero_struct_is_refused`](bug-zero-struct-is-refused.md) A struct that reads as zero is refused beneath JSON methods. **Superseded:** [stamps and probes](../README.md#superseded).
- [`raw_json_changes_call_key`](bug-raw-json-changes-call-key.md) Raw JSON that now comes back exactly can change a call's key. **Superseded:** [guesses at a call's key](../README.md#superseded).
- [`restore_across_a_deploy_pays_twice`](bug-restore-across-a-deploy-pays-twice.md) After a restore, another release gives a call a second key. **Superseded:** [guesses at a call's key](../README.md#superseded).
- [`typed_read_zeroes_a_moved_field`](bug-typed-read-zeroes-a-moved-field.md) A typed read gives 0 for a field that has moved, or a renamed optional one. Superseded by [186](../../decisions/186-typed-reads-ask-the-node.md). **Superseded:** [others](../README.md#superseded).
- [`upgraded_client_gets_409`](bug-upgraded-client-gets-409.md) An upgraded client got 409 for a redelivery. Superseded by [185](../../decisions/185-redeliveries-by-digest.md). **Superseded:** [others](../README.md#superseded).
- [`zero_field_in_a_long_list_gets_409`](bug-zero-field-in-a-long-list-gets-409.md) A zero field in a long list got 409. Superseded by [185](../../decisions/185-redeliveries-by-digest.md). **Superseded:** [others](../README.md#superseded).
- [`derived_member_fails_a_typed_read`](bug-derived-member-fails-a-typed-read.md) A derived member fails a typed read of an unchanged program.
