# Handlers, memory and overload

- [`bad_canary_holds_the_sound_nodes`](bug-bad-canary-holds-the-sound-nodes.md) A bad canary had its handler held on the sound nodes.
- [`bad_release_holds_sound_nodes_by_its_sandbox`](bug-bad-release-holds-sound-nodes-by-its-sandbox.md) A bad release's sandbox holds the handler on sound nodes.
- [`bodies_swell_past_memory`](bug-bodies-swell-past-memory.md) Bodies that swell as they are decoded took a node past its `--memory`.
- [`bodies_wait_for_a_sandbox_to_start`](bug-bodies-wait-for-a-sandbox-to-start.md) Sound bodies waited for a sandbox to start.
- [`crash_logs_the_numbers_of_a_body`](bug-crash-logs-the-numbers-of-a-body.md) A stack overflow logged the numbers of a message.
- [`crash_of_two_calls`](bug-crash-of-two-calls.md) A handler that crashed only beside itself killed nodes for ever.
- [`crashes_keep_sound_handlers_in_the_sandbox`](bug-crashes-keep-sound-handlers-in-the-sandbox.md) Crashes kept sound handlers in the sandbox for days.
- [`deadly_only_in_a_node`](bug-deadly-only-in-a-node.md) A message that is deadly only in a node kills three times.
- [`each_message_kills_one_node`](bug-each-message-kills-one-node.md) A deadly handler is not contained while each message kills only one node.
- [`failed_put_becomes_final_refusal`](bug-failed-put-becomes-final-refusal.md) A failed Put became a final refusal.
- [`feed_readers_outgrow_memory`](bug-feed-readers-outgrow-memory.md) A crowd of new readers outgrew a node's memory, and none was served.
- [`four_kills_bar_a_message`](bug-four-kills-bar-a-message.md) With no sandbox, four kills bar a sound message for over a minute.
- [`handler_hangs_in_every_sandbox`](bug-handler-hangs-in-every-sandbox.md) A handler that hangs in every sandbox cannot be told sound or deadly.
- [`hanging_unmarshaler_ends_a_node`](bug-hanging-unmarshaler-ends-a-node.md) An unmarshaler that hangs can still end a node.
- [`huge_pages_outgrow_memory`](bug-huge-pages-outgrow-memory.md) Huge pages took a node past its memory.
- [`kill_parks_large_handler`](bug-kill-parks-large-handler.md) Two kills ended a sound handler that needs 160 MiB.
- [`killed_sandbox_is_proof`](bug-killed-sandbox-is-proof.md) A kill of a sandbox counted as proof against the code in it.
- [`kills_bar_a_message`](bug-kills-bar-a-message.md) With no sandbox, three kills barred a sound message for an hour.
- [`large_replies_outgrow_memory`](bug-large-replies-outgrow-memory.md) Many large replies take a node past its memory.
- [`late_panic_beside_busy_handlers_kills_for_ever`](bug-late-panic-beside-busy-handlers-kills-for-ever.md) A late panic beside busy handlers is never contained.
- [`library_line_hides_a_crashs_report`](bug-library-line-hides-a-crashs-report.md) A library's line hid a crash's report.
- [`long_end_stops_its_handler_for_others`](bug-long-end-stops-its-handler-for-others.md) A long `End` stopped its handler for other actors.
- [`long_test_fills_the_table_of_pointers`](bug-long-test-fills-the-table-of-pointers.md) A long test could crash the seeded runtime.
- [`many_shards_outgrow_memory`](bug-many-shards-outgrow-memory.md) Thousands of shards took small nodes past their memory.
- [`many_slow_failures_are_never_told`](bug-many-slow-failures-are-never-told.md) Many handlers that failed slowly hung their senders.
- [`one_body_outgrows_memory`](bug-one-body-outgrows-memory.md) One body can decode to more than a node's `--memory`.
- [`one_crash_holds_a_handler_with_scratch_memory`](bug-one-crash-holds-a-handler-with-scratch-memory.md) One crash held a busy handler that needs much memory for a moment.
- [`one_crash_puts_a_handler_in_single_file`](bug-one-crash-puts-a-handler-in-single-file.md) One crash puts a busy handler in single file.
- [`one_crash_slows_sound_reads_for_good`](bug-one-crash-slows-sound-reads-for-good.md) One crash slowed sound reads for good.
- [`one_hang_bars_message`](bug-one-hang-bars-message.md) One hang barred every other message with the same body.
- [`one_kill_saves_a_turn_without_the_nodes_data`](bug-one-kill-saves-a-turn-without-the-nodes-data.md) After one kill, a sandbox accepted what every node refuses.
- [`one_line_mutes_descriptor_two`](bug-one-line-mutes-descriptor-two.md) One line muted descriptor 2 for good.
- [`one_parked_message_throttles_its_handler`](bug-one-parked-message-throttles-its-handler.md) One parked message held its handler to one call a second.
- [`overrun_before_a_crash_leaves_its_handler_trusted`](bug-overrun-before-a-crash-leaves-its-handler-trusted.md) A message that overran before it crashed left its handler trusted.
- [`padded_bodies`](bug-padded-bodies.md) Spaces in bodies took a node past any --memory.
- [`panic_after_run_prints_nothing`](bug-panic-after-run-prints-nothing.md) A program's panic after its node's end printed nothing.
- [`panic_logs_the_numbers_of_a_body`](bug-panic-logs-the-numbers-of-a-body.md) A panic logged the numbers of a message.
- [`parked_crash_explains_away_a_late_panic`](bug-parked-crash-explains-away-a-late-panic.md) A parked crash was taken for the cause of another handler's late panic.
- [`parked_crashes_delay_sound_messages`](bug-parked-crashes-delay-sound-messages.md) Retries of parked crashes delay sound messages.
- [`pause_fails_a_sound_handler`](bug-pause-fails-a-sound-handler.md) A pause made a handler of 10 ms overrun.
- [`power_cut_forgets_warning`](bug-power-cut-forgets-warning.md) A loss of power made a node forget which message is fatal.
- [`read_that_leaves_a_crash_behind_kills_again`](bug-read-that-leaves-a-crash-behind-kills-again.md) A read that left a crash behind killed again.
- [`restart_forgets_large_flushes`](bug-restart-forgets-large-flushes.md) A restart forgot which flushes held large rows.
- [`sandbox_holds_actor`](bug-sandbox-holds-actor.md) An overrun in the sandbox held its actor for 94 s.
- [`sandbox_refusal_is_final`](bug-sandbox-refusal-is-final.md) A refusal in a sandbox was saved as the message's turn.
- [`sandbox_retries_hold_actor`](bug-sandbox-retries-hold-actor.md) Retries of mail that was too large held an actor in the sandbox.
- [`scan_pays_between_many_items`](bug-scan-pays-between-many-items.md) A scan paid for deleted items between many that stayed.
- [`scans_outgrow_memory`](bug-scans-outgrow-memory.md) A dozen scans took a node to twice its memory.
- [`slow_failure_is_never_told`](bug-slow-failure-is-never-told.md) A handler that failed slowly hung its sender.
- [`slow_sandbox_proves_nothing`](bug-slow-sandbox-proves-nothing.md) A deadly handler returned to the node, because its sandbox was too slow to crash.
- [`slow_setup_renews_a_probation_for_ever`](bug-slow-setup-renews-a-probation-for-ever.md) A slow set-up renewed a sound handler's probation for ever.
- [`slow_setup_stalls_a_handler_after_two_kills`](bug-slow-setup-stalls-a-handler-after-two-kills.md) After two kills, a busy handler waited for a sandbox to start.
- [`slow_start_lets_a_handler_kill_for_ever`](bug-slow-start-lets-a-handler-kill-for-ever.md) In a program that was slow to start, a handler killed nodes for ever.
- [`small_body_with_vast_exponent_stops_nodes`](bug-small-body-with-vast-exponent-stops-nodes.md) A body of 24 bytes took a node past its memory.
- [`stray_crash_starts_a_sandbox_for_each`](bug-stray-crash-starts-a-sandbox-for-each.md) A crash that no call repeated started a sandbox for each handler.
- [`tie_lets_a_later_timer_pass_a_chain`](bug-tie-lets-a-later-timer-pass-a-chain.md) A tie let later timers pass a chain.
- [`timers_short_of_memory_never_fire`](bug-timers-short-of-memory-never-fire.md) Timers that were short of memory never fired.
- [`two_hung_handlers_stall_sound_bodies`](bug-two-hung-handlers-stall-sound-bodies.md) After two handlers had hung, sound bodies waited for the sandbox again and again.
- [`two_kills_bar_a_handler`](bug-two-kills-bar-a-handler.md) Two kills from outside fail a sound handler for an hour.
- [`two_kills_convict_a_handler_with_scratch_memory`](bug-two-kills-convict-a-handler-with-scratch-memory.md) Two kills convict a handler that needs much memory for a moment.
- [`two_reads_are_blamed_for_a_crash`](bug-two-reads-are-blamed-for-a-crash.md) Two reads of one actor were blamed for another's crash.
- [`unread_metrics`](bug-unread-metrics.md) Unread scrapes took a node past its --memory.
- [`untold_death_repeats`](bug-untold-death-repeats.md) A handler kills again when no node learns of its last death.
- [`wait_for_memory_swaps_two_timers`](bug-wait-for-memory-swaps-two-timers.md) A wait for memory let a later timer pass.
- [`watchers_take_all_connections`](bug-watchers-take-all-connections.md) Under a low limit on open files, watchers took all connections.
- [`empty_shape_panics`](bug-empty-shape-panics.md) An empty shape made its check panic. **Superseded:** [stamps and probes](../README.md#superseded).
- [`each_provider_starts_a_sandbox_after_a_kill`](bug-each-provider-starts-a-sandbox-after-a-kill.md) After one kill, each busy provider started a sandbox. Superseded by [198](../../decisions/198-providers-are-not-rehearsed.md). **Superseded:** [others](../README.md#superseded).
- [`slow_providers_hold_turns`](bug-slow-providers-hold-turns.md) After a crash, slow providers held up turns in the sandbox. Superseded by [198](../../decisions/198-providers-are-not-rehearsed.md). **Superseded:** [others](../README.md#superseded).
- [`waiting_pages_outgrow_memory`](bug-waiting-pages-outgrow-memory.md) Pages of history that waited for a second read outgrew memory.
