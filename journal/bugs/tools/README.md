# Commands, the console and tests

- [`check_on_two_machines_hides_a_hung_node`](bug-check-on-two-machines-hides-a-hung-node.md) A risk of the layout hid a hung node from the check.
- [`check_passes_for_a_node_that_just_died`](bug-check-passes-for-a-node-that-just-died.md) `status --check` passed for a node that had just died.
- [`command_stops_at_its_first_url`](bug-command-stops-at-its-first-url.md) The command stopped at its first address.
- [`corrupt_gzip_is_imported`](bug-corrupt-gzip-is-imported.md) Import applied the rows of a damaged gzip file.
- [`csv_header_with_line_break_is_refused`](bug-csv-header-with-line-break-is-refused.md) A heading of two lines was refused.
- [`csv_import_rewrites_text`](bug-csv-import-rewrites-text.md) Csv import rewrites text.
- [`csv_keyed_by_email_takes_a_row_for_a_header`](bug-csv-keyed-by-email-takes-a-row-for-a-header.md) Csv keyed by email takes a row for a header.
- [`csv_missing_column_is_no_longer_zero`](bug-csv-missing-column-is-no-longer-zero.md) A fix of the import made up texts.
- [`csv_row_is_taken_for_a_header`](bug-csv-row-is-taken-for-a-header.md) A fix of the import took rows for headers.
- [`ctrl_c_imports_half_a_number`](bug-ctrl-c-imports-half-a-number.md) An interrupted pipe had half a number imported.
- [`dev_drops_the_value_of_a_flag`](bug-dev-drops-the-value-of-a-flag.md) `dev` dropped the value of a flag.
- [`doctor_hides_a_second_plan`](bug-doctor-hides-a-second-plan.md) `doctor` did not say that a shard waited for a second plan.
- [`doctor_misses_a_hot_actor`](bug-doctor-misses-a-hot-actor.md) Doctor misses a hot actor.
- [`dry_run_stops_at_half_an_emoji`](bug-dry-run-stops-at-half-an-emoji.md) A dry run ended at half an emoji.
- [`earlier_inspect_panics_on_quotes`](bug-earlier-inspect-panics-on-quotes.md) `disk inspect` did not check a folder's format.
- [`empty_csv_cell_gets_a_workers_default`](bug-empty-csv-cell-gets-a-workers-default.md) An empty cell was imported as a worker's default.
- [`empty_id_flag_sends_twice`](bug-empty-id-flag-sends-twice.md) `--id ""` drew a random id.
- [`flags_in_map_order_strand_their_actor`](bug-flags-in-map-order-strand-their-actor.md) A set that was written in a map's order could not be read again.
- [`half_commits`](bug-half-commits.md) Half of the nodes committed behind a cut.
- [`header_with_another_separator_is_imported_again`](bug-header-with-another-separator-is-imported-again.md) A second header with another separator was imported as data again.
- [`id_in_a_list_stays_in_the_body`](bug-id-in-a-list-stays-in-the-body.md) A list that held only the id stayed in the body.
- [`import_drops_all_beside_a_nested_key`](bug-import-drops-all-beside-a-nested-key.md) The import dropped whatever lay beside a nested key.
- [`import_respells_a_time_that_zod_rejects`](bug-import-respells-a-time-that-zod-rejects.md) An import respelt a time, and zod rejected it.
- [`interrupted_send_exits_as_refused`](bug-interrupted-send-exits-as-refused.md) An interrupted `send` exited as if refused.
- [`joined_csv_swaps_columns`](bug-joined-csv-swaps-columns.md) Joined CSV files had their columns swapped.
- [`joined_csv_with_other_names_fills_wrong_fields`](bug-joined-csv-with-other-names-fills-wrong-fields.md) Joined csv with other names fills wrong fields.
- [`joined_sound_csv_files_are_misread`](bug-joined-sound-csv-files-are-misread.md) Joined CSV files that each import alone were misread.
- [`keys_new_needs_its_own_output`](bug-keys-new-needs-its-own-output.md) `keys new` failed if the settings named the files that it was to make.
- [`long_reply_passes`](bug-long-reply-passes.md) actortest passed a reply that a node refuses.
- [`node_command_gives_up_in_a_failover`](bug-node-command-gives-up-in-a-failover.md) Node command gives up in a failover.
- [`null_for_an_id_drops_a_row`](bug-null-for-an-id-drops-a-row.md) `import` took `NULL` for an id.
- [`old_command_hides_a_warning`](bug-old-command-hides-a-warning.md) An earlier release's `recover` left out two of the plan's warnings.
- [`open_lists_go_stale`](bug-open-lists-go-stale.md) The console's lists went stale.
- [`parked_time_out_beats_its_answer`](bug-parked-time-out-beats-its-answer.md) In actortest a parked time-out took the place of its answer.
- [`programs_flags_never_count_as_parsed`](bug-programs-flags-never-count-as-parsed.md) A program's flags never counted as parsed.
- [`python_decimal_escapes_the_csv_checks`](bug-python-decimal-escapes-the-csv-checks.md) CSV amounts for a Python Decimal passed no check.
- [`redo_blames_a_handler_that_never_ran`](bug-redo-blames-a-handler-that-never-ran.md) `redo` blamed a handler that had not run.
- [`redo_except_leaves_out_other_actors`](bug-redo-except-leaves-out-other-actors.md) One id in `redo --except` left out the events of ten actors.
- [`redo_never_gets_past_not_yet`](bug-redo-never-gets-past-not-yet.md) `redo` never got past an event that was too early.
- [`reimport_after_the_upgrade_counts_twice`](bug-reimport-after-the-upgrade-counts-twice.md) An import that was run again after the upgrade counted a row twice.
- [`release_says_nothing_is_held`](bug-release-says-nothing-is-held.md) `calls release` said that nothing was held, while a service was.
- [`returning_removed_node_is_misdiagnosed`](bug-returning-removed-node-is-misdiagnosed.md) Returning removed node is misdiagnosed.
- [`rows_below_a_bad_header_are_sent`](bug-rows-below-a-bad-header-are-sent.md) The rows below a foreign header that read as a bad line were sent.
- [`schema_check_misses_a_rollback_stopper`](bug-schema-check-misses-a-rollback-stopper.md) After a rollback, schema check no longer named what would stop the next one.
- [`send_dies_of_a_closed_pipe`](bug-send-dies-of-a-closed-pipe.md) `keelhaul send` died of a closed pipe, and named no id.
- [`send_waits_for_input_after_a_signal`](bug-send-waits-for-input-after-a-signal.md) Send went on waiting for its input after a signal.
- [`serialized_decimal_escapes_the_csv_checks`](bug-serialized-decimal-escapes-the-csv-checks.md) A decimal with a serializer escaped the checks of an import.
- [`serve_takes_the_programs_own_flag`](bug-serve-takes-the-programs-own-flag.md) `serve` took a program's own flag.
- [`settle_at_an_old_node_says_done`](bug-settle-at-an-old-node-says-done.md) `calls settle` said that it had settled, at a node that cannot.
- [`simulator_takes_an_old_roster_for_whole`](bug-simulator-takes-an-old-roster-for-whole.md) The simulator blamed a node for giving up a disk that it had emptied itself.
- [`sound_csv_row_is_taken_for_a_seam`](bug-sound-csv-row-is-taken-for-a-seam.md) Sound csv row is taken for a seam.
- [`stalled_store_hangs_the_command`](bug-stalled-store-hangs-the-command.md) A store that stalled held the command for ever.
- [`status_is_healthy_while_every_send_is_refused`](bug-status-is-healthy-while-every-send-is-refused.md) The status was healthy while every send was refused.
- [`tsv_quotes_swallow_rows`](bug-tsv-quotes-swallow-rows.md) Quotes in a file that quotes nothing swallowed rows.
- [`turns_drops_a_malformed_filter`](bug-turns-drops-a-malformed-filter.md) A malformed filter was taken for none.
- [`two_nodes_pass_the_check`](bug-two-nodes-pass-the-check.md) A cluster that had shrunk to two nodes passed `status --check`.
