# Calls and timers

- [`answered_call_ends_unanswered`](bug-answered-call-ends-unanswered.md) A full mailbox threw away a service's answer.
- [`burst_of_sound_timers_stops_a_node`](bug-burst-of-sound-timers-stops-a-node.md) A burst of sound timers ended a node.
- [`busy_actors_hold_parked_crash_retries`](bug-busy-actors-hold-parked-crash-retries.md) Busy actors held up the retries of parked crashes.
- [`busy_actors_timers_fire_out_of_order`](bug-busy-actors-timers-fire-out-of-order.md) Beside busy clients, an actor's timers fired out of order.
- [`busy_node_is_taken_for_spinning`](bug-busy-node-is-taken-for-spinning.md) A busy node took two blocked calls for endless loops.
- [`call_in_doubt_times_out`](bug-call-in-doubt-times-out.md) A sound call timed out while it was parked.
- [`calls_are_parked_after_settle_and_retry`](bug-calls-are-parked-after-settle-and-retry.md) Calls were parked after `calls settle` and `calls retry` had succeeded.
- [`calls_under_way_outgrow_memory`](bug-calls-under-way-outgrow-memory.md) Calls under way outgrew a node's memory.
- [`ceiling_of_calls_stops_a_quick_service`](bug-ceiling-of-calls-stops-a-quick-service.md) At the ceiling for calls a quick service all but stopped.
- [`chains_of_timers_starve_a_later_one`](bug-chains-of-timers-starve-a-later-one.md) Chains of timers in the past starved a later timer.
- [`clock_step_silences_beat`](bug-clock-step-silences-beat.md) Three seconds of wrong clock silenced a repeating timer for a day.
- [`cut_loses_news_of_a_hang`](bug-cut-loses-news-of-a-hang.md) A node that was out of reach when a call overran never told of it.
- [`empty_hold_releases_any_hold`](bug-empty-hold-releases-any-hold.md) An empty `--hold` released any hold.
- [`erased_actors_calls_wait_for_good`](bug-erased-actors-calls-wait-for-good.md) After any loss, an erased actor's calls wait for an operator.
- [`erasing_many_timers_outgrows_memory`](bug-erasing-many-timers-outgrows-memory.md) Erasing many timers outgrows memory.
- [`erasure_keeps_a_parked_answer`](bug-erasure-keeps-a-parked-answer.md) An erasure left a service's answer in a parked sequel.
- [`example_logs_its_payment_key`](bug-example-logs-its-payment-key.md) The example logged its payment provider's key.
- [`expired_call_leaves_after_a_release`](bug-expired-call-leaves-after-a-release.md) A recovery revived a call whose deadline had passed.
- [`failed_accept`](bug-failed-accept.md) One failed accept closed the API for good.
- [`failed_retry_renames_a_calls_doubt`](bug-failed-retry-renames-a-calls-doubt.md) A failed retry changed the kind of a call's doubt.
- [`failing_calls_rewrite_their_actors_state`](bug-failing-calls-rewrite-their-actors-state.md) Each failed attempt at a call writes its actor's state again.
- [`failing_calls_rewrite_their_requests`](bug-failing-calls-rewrite-their-requests.md) Each failed attempt at a call wrote its request again.
- [`failing_calls_use_up_the_disks_allowance`](bug-failing-calls-use-up-the-disks-allowance.md) While a service was down, its large calls got other actors' sends refused.
- [`failing_code_kills_for_ever`](bug-failing-code-kills-for-ever.md) Code that failed, and crashed a moment later, killed nodes for ever.
- [`failing_timers_delay_all_other_timers`](bug-failing-timers-delay-all-other-timers.md) Very many failing timers delay all others.
- [`failing_timers_hold_up_a_sound_one`](bug-failing-timers-hold-up-a-sound-one.md) Thousands of failing timers held up a sound one.
- [`failovers_postpone_a_call`](bug-failovers-postpone-a-call.md) Failovers postponed a call for ever.
- [`fatal_provider_of_slow_service_kills_for_ever`](bug-fatal-provider-of-slow-service-kills-for-ever.md) A provider that died of a slow answer killed nodes for ever.
- [`full_disks_hold_deletes_by_name`](bug-full-disks-hold-deletes-by-name.md) Nearly full disks held back a long list of deletions.
- [`full_disks_hold_turns_that_delete`](bug-full-disks-hold-turns-that-delete.md) Nearly full disks held back turns that delete.
- [`held_call_hides_its_expiry`](bug-held-call-hides-its-expiry.md) A held call did not show that its deadline had passed.
- [`held_call_uses_up_its_attempts`](bug-held-call-uses-up-its-attempts.md) Three kills gave up a sound call.
- [`hung_requests_stop_a_provider_for_good`](bug-hung-requests-stop-a-provider-for-good.md) Requests that hung in an outage stopped a provider for good.
- [`kept_turns_call_is_not_marked`](bug-kept-turns-call-is-not-marked.md) A kept turn's call was not marked as possibly having another key.
- [`kill_after_the_fix_holds_mended_code`](bug-kill-after-the-fix-holds-mended-code.md) A kill brought back the hold on code that had been mended.
- [`kills_fail_a_sound_call`](bug-kills-fail-a-sound-call.md) Kills of sandboxes, or a restart after old crashes, failed a sound call.
- [`large_calls_hold_up_another_service`](bug-large-calls-hold-up-another-service.md) Large calls hold up another service.
- [`large_calls_shut_out_all_clients`](bug-large-calls-shut-out-all-clients.md) Nine large calls got every send to their node refused.
- [`large_slow_actors`](bug-large-slow-actors.md) Sixteen large slow actors made others' timers late.
- [`large_timers_outgrow_memory`](bug-large-timers-outgrow-memory.md) Large timers that were due together took a node past its memory.
- [`late_call_before_version_13`](bug-late-call-before-version-13.md) After a release at version 12, a late call is paid twice.
- [`later_timer_passes_a_chain_after_an_outage`](bug-later-timer-passes-a-chain-after-an-outage.md) After an outage, a later timer passes a chain of earlier ones.
- [`list_gives_up_at_once`](bug-list-gives-up-at-once.md) `keelhaul list` gave up at the first 503.
- [`lone_call_waits_among_hung_ones`](bug-lone-call-waits-among-hung-ones.md) A lone call waits among calls that hang.
- [`long_result_passes`](bug-long-result-passes.md) `actortest` let a service's reply of over 1 MiB pass.
- [`long_text_is_repaired_before_it_is_cut`](bug-long-text-is-repaired-before-it-is-cut.md) A long text was repaired whole before it was cut.
- [`longest_timeout_never_ends_a_call`](bug-longest-timeout-never-ends-a-call.md) With the longest time-out, a call never ended.
- [`made_up_key_changes_a_calls_key`](bug-made-up-key-changes-a-calls-key.md) An equal call gets another key if an actor with a made-up key leads to it.
- [`mailed_sum_of_beats_is_regrouped`](bug-mailed-sum-of-beats-is-regrouped.md) After a restore, mail for a sum of beats charged too little.
- [`many_calls_cannot_be_cancelled`](bug-many-calls-cannot-be-cancelled.md) A turn that cancelled many calls was too large at every try.
- [`many_kills_hold_a_sound_provider`](bug-many-kills-hold-a-sound-provider.md) Many kills in a row had a sound provider held.
- [`many_slow_actors_hold_parked_retries`](bug-many-slow-actors-hold-parked-retries.md) Many slow actors kept other actors' messages parked.
- [`many_timers_in_a_turn_overrun`](bug-many-timers-in-a-turn-overrun.md) A turn with many timers overran.
- [`mixed_burst_of_timers_stops_a_node`](bug-mixed-burst-of-timers-stops-a-node.md) A burst of quick and slow timers ends a node.
- [`most_clocks_ahead_fire_early`](bug-most-clocks-ahead-fire-early.md) Timers fire early when most clocks are ahead.
- [`node_that_cannot_call_out_forwards_nothing`](bug-node-that-cannot-call-out-forwards-nothing.md) A node that could not call out forwarded nothing.
- [`node_that_cannot_call_out_keeps_its_mail`](bug-node-that-cannot-call-out-keeps-its-mail.md) A node that could not call out kept its shards, and their mail.
- [`old_host_gives_question_an_empty_answer`](bug-old-host-gives-question-an-empty-answer.md) An old host gave a question an empty answer.
- [`old_host_uses_up_a_calls_attempts`](bug-old-host-uses-up-a-calls-attempts.md) In a deploy, old hosts gave up calls that they had never made.
- [`one_large_sequel_slows_later_calls`](bug-one-large-sequel-slows-later-calls.md) After one call with a large sequel, an actor's next calls left a few at a time.
- [`overdue_timers_shut_out_an_actors_mailbox`](bug-overdue-timers-shut-out-an-actors-mailbox.md) An actor's overdue timers shut out its clients and its mail.
- [`own_retry_is_called_a_duplicate`](bug-own-retry-is-called-a-duplicate.md) A Go call's own retry was called a duplicate.
- [`parked_reads_are_unbounded`](bug-parked-reads-are-unbounded.md) Retries read parked messages outside the limit on reads.
- [`parked_retries_stop_actor`](bug-parked-retries-stop-actor.md) Retries of parked messages stopped their actor.
- [`parked_skip_drops_a_calls_sequel`](bug-parked-skip-drops-a-calls-sequel.md) `parked skip` dropped the sequel of a parked call.
- [`parked_timers_come_back_in_any_order`](bug-parked-timers-come-back-in-any-order.md) After a fix was deployed, parked timers fired in any order.
- [`promotion_that_releases_calls_settles`](bug-promotion-that-releases-calls-settles.md) `promote --release-calls` also settled the books.
- [`read_ahead_fails_turn`](bug-read-ahead-fails-turn.md) Reading ahead failed a turn on a row that it never asked for.
- [`refused_question_is_not_listed`](bug-refused-question-is-not-listed.md) A refused question was not listed.
- [`release_beside_old_hosts_pays_twice`](bug-release-beside-old-hosts-pays-twice.md) A release in a half-upgraded cluster paid twice.
- [`repair_page_leaves_debits_uncollected`](bug-repair-page-leaves-debits-uncollected.md) The repair of a bad release left the waiting debits uncollected.
- [`repeating_timer_kills`](bug-repeating-timer-kills.md) One repeating timer killed nodes for ever.
- [`reserves_of_many_services_outgrow_memory`](bug-reserves-of-many-services-outgrow-memory.md) The reserves of many services outgrow a node's memory.
- [`restore_counts_held_time_against_deadlines`](bug-restore-counts-held-time-against-deadlines.md) A restore counted an earlier hold against deadlines.
- [`restore_regroups_a_sum_of_beats`](bug-restore-regroups-a-sum-of-beats.md) After a restore, a call for a sum of beats charged too little.
- [`restore_that_releases_settles_the_books`](bug-restore-that-releases-settles-the-books.md) `restore --release-calls` also settled the books.
- [`retry_of_parked_call_stops_its_actor`](bug-retry-of-parked-call-stops-its-actor.md) The retry of a parked call stopped its actor.
- [`rolling_update_outruns_a_rebuild`](bug-rolling-update-outruns-a-rebuild.md) A rolling update outran a rebuild.
- [`sabotage_survives_by_chance`](bug-sabotage-survives-by-chance.md) A broken safeguard could survive its test by chance, and fail CI.
- [`seized_child_fails_bystander`](bug-seized-child-fails-bystander.md) A sound call failed beside one that was overflowing its stack.
- [`sequel_runs_the_wrong_method`](bug-sequel-runs-the-wrong-method.md) A message that was its own sequel called a service without end.
- [`settle_trusts_a_bare_success`](bug-settle-trusts-a-bare-success.md) `settle` trusts a bare success.
- [`settles_outlasts_its_caller`](bug-settles-outlasts-its-caller.md) A call that was given up went on waiting for a sandbox to settle.
- [`short_digests`](bug-short-digests.md) Two messages whose hashes began alike were taken for one.
- [`skip_on_parked_ends_a_call_unannounced`](bug-skip-on-parked-ends-a-call-unannounced.md) Skip on the Parked page ended a call unannounced, and dropped its sequel.
- [`slow_actor_holds_call_slots`](bug-slow-actor-holds-call-slots.md) One slow actor held all of a service's slots.
- [`slow_actor_holds_others_parked_timers`](bug-slow-actor-holds-others-parked-timers.md) A slow actor kept other actors' messages parked.
- [`slow_answer_hides_clock_error`](bug-slow-answer-hides-clock-error.md) A slow answer hid a clock that was ahead, and timers fired early.
- [`slow_commit_swaps_two_timers`](bug-slow-commit-swaps-two-timers.md) A timer passed an earlier one whose turn was not yet committed.
- [`slow_deaths_warn_nobody`](bug-slow-deaths-warn-nobody.md) A message that killed slowly took node after node.
- [`slow_services_hold_up_a_quick_one`](bug-slow-services-hold-up-a-quick-one.md) Slow services' large calls kept an idle service's call from leaving.
- [`small_calls_wait_behind_large_ones`](bug-small-calls-wait-behind-large-ones.md) Small calls waited behind large ones, though their service had slots free.
- [`sole_receivers_share_a_scope`](bug-sole-receivers-share-a-scope.md) After a forced recovery, the calls of two actors had one key.
- [`stuck_actors_hold_up_their_shard`](bug-stuck-actors-hold-up-their-shard.md) Stuck actors held up the healthy ones of their shard.
- [`suspect_call_never_acquitted`](bug-suspect-call-never-acquitted.md) One kill kept a sound call from ever being made.
- [`sweep_of_pending_calls_outgrows_memory`](bug-sweep-of-pending-calls-outgrows-memory.md) The sweep of pending calls outgrew a node's memory.
- [`timers_wait_behind_one_actors_backlog`](bug-timers-wait-behind-one-actors-backlog.md) Timers waited behind one actor's backlog.
- [`turn_gets_a_stale_now`](bug-turn-gets-a-stale-now.md) In a burst, a turn's time was 11 s old.
- [`two_clocks_delay_timers`](bug-two-clocks-delay-timers.md) With only two clocks, one that was behind stopped all timers.
- [`two_nodes_that_cannot_call_out_stop_shards`](bug-two-nodes-that-cannot-call-out-stop-shards.md) Two nodes that cannot call out stop the shards that they share.
- [`unattempted_repeat_is_overtaken`](bug-unattempted-repeat-is-overtaken.md) A later message passed one whose repeat was told Unknown.
- [`woken_host_sends_cancelled_calls`](bug-woken-host-sends-cancelled-calls.md) A host that woke from a pause made calls that had been cancelled.
- [`open_request_is_converted_twice`](bug-open-request-is-converted-twice.md) An open call's request was converted twice. **Superseded:** [stamps and probes](../README.md#superseded).
- [`recovery_drops_equal_call`](bug-recovery-drops-equal-call.md) After a forced recovery, two payments had one key. **Superseded:** [a receiver's guesses at repeated mail](../README.md#superseded).
- [`call_keys_drift`](bug-call-keys-drift.md) After a restore, some repeated calls had new keys, and a new one had an old key. **Superseded:** [guesses at a call's key](../README.md#superseded).
- [`generated_key_pays_twice`](bug-generated-key-pays-twice.md) After a restore, a call from an actor with a made-up key was paid twice. **Superseded:** [guesses at a call's key](../README.md#superseded).
- [`polling_before_a_call_pays_twice`](bug-polling-before-a-call-pays-twice.md) After a restore, a call that came after polling was paid twice. **Superseded:** [guesses at a call's key](../README.md#superseded).
- [`restore_changes_request`](bug-restore-changes-request.md) After a restore, a message that finds another state makes a second call. **Superseded:** [guesses at a call's key](../README.md#superseded).
- [`restore_mismatches_calls`](bug-restore-mismatches-calls.md) After a restore, a beat or one of several like messages paid twice. **Superseded:** [guesses at a call's key](../README.md#superseded).
- [`timer_name_pays_twice`](bug-timer-name-pays-twice.md) After a restore, a call behind a timer with a made-up name was paid twice. **Superseded:** [guesses at a call's key](../README.md#superseded).
- [`rehearsal_reaches_a_service`](bug-rehearsal-reaches-a-service.md) A provider's rehearsal can reach its service. Superseded by [198](../../decisions/198-providers-are-not-rehearsed.md). **Superseded:** [others](../README.md#superseded).
- [`sandbox_lacks_service`](bug-sandbox-lacks-service.md) Two kills parked all calls of a sound service for good. Superseded by [198](../../decisions/198-providers-are-not-rehearsed.md). **Superseded:** [others](../README.md#superseded).
