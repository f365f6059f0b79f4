# Clients and the HTTP API

- [`aborted_webhooks_exhaust_a_typescript_heap`](bug-aborted-webhooks-exhaust-a-typescript-heap.md) Aborting a backlog of webhooks exhausted a TypeScript heap.
- [`after_repeated_id`](bug-after-repeated-id.md) A message overtook an earlier one, if the one between them was a redelivery.
- [`backup_takes_an_empty_200_for_the_end`](bug-backup-takes-an-empty-200-for-the-end.md) A backup took a proxy's empty 200 for the end of a shard.
- [`bad_body_in_a_chain_blocks_its_actor`](bug-bad-body-in-a-chain-blocks-its-actor.md) A bad body behind a slow turn blocked its actor.
- [`batch_of_floats_stops_the_node`](bug-batch-of-floats-stops-the-node.md) A batch of tiny floats ended a node.
- [`batch_with_an_id_twice`](bug-batch-with-an-id-twice.md) A chain that came back to one of its ids lost its order in a batch.
- [`batches_queue_for_handshakes`](bug-batches-queue-for-handshakes.md) Behind a load balancer, the Go client starved on its turns at handshakes.
- [`blocked_unknown_loses_its_place`](bug-blocked-unknown-loses-its-place.md) Messages behind a blocked one heard ErrUnknown, and lost their places.
- [`cached_webhook_refuses_a_sound_event`](bug-cached-webhook-refuses-a-sound-event.md) After a deploy, a new webhook called a sound event invalid.
- [`callers_behind_a_stuck_message_fill_a_go_client`](bug-callers-behind-a-stuck-message-fill-a-go-client.md) Callers behind a stuck message fill a Go client.
- [`callers_that_wait_for_room_slow_a_go_client`](bug-callers-that-wait-for-room-slow-a-go-client.md) Callers that wait for room slow a Go client.
- [`client_crawls_after_a_short_cut`](bug-client-crawls-after-a-short-cut.md) After a short cut, a far client's backlog crawled.
- [`client_is_slow_to_find_a_node_again`](bug-client-is-slow-to-find-a-node-again.md) A Python or TypeScript client was slow to find a node again.
- [`client_resends_a_forgotten_id`](bug-client-resends-a-forgotten-id.md) A client repeated a message whose id had expired.
- [`clients_keep_to_the_first_address_of_a_name`](bug-clients-keep-to-the-first-address-of-a-name.md) Clients keep to the first address of a name.
- [`clients_stay_on_a_removed_node_behind_balancer`](bug-clients-stay-on-a-removed-node-behind-balancer.md) Clients stayed on a removed node behind a balancer.
- [`command_watch_skips_behind_its_health_check`](bug-command-watch-skips-behind-its-health-check.md) The command's watch began late, behind its health check.
- [`cross_site`](bug-cross-site.md) Any web page could operate a cluster without keys.
- [`crowd_keeps_a_watch_on_a_full_node`](bug-crowd-keeps-a-watch-on-a-full-node.md) A crowd keeps a watch on a full node.
- [`crowd_of_watches_fails_on_a_sound_cluster`](bug-crowd-of-watches-fails-on-a-sound-cluster.md) A crowd of watches failed on a sound cluster.
- [`dead_host_is_never_forgotten`](bug-dead-host-is-never-forgotten.md) A gateway answered 503 for ever after a host had lost power.
- [`dead_newcomer_retires_its_successor`](bug-dead-newcomer-retires-its-successor.md) The request of a newcomer that had died retired the one that ran in its place.
- [`doubt_hides_wrong_cluster`](bug-doubt-hides-wrong-cluster.md) A message in doubt hid a forced recovery.
- [`equal_webhook_says_not_applied`](bug-equal-webhook-says-not-applied.md) A webhook said Unavailable while an equal call applied the event.
- [`expired_watch_gives_bad_advice`](bug-expired-watch-gives-bad-advice.md) After a restore, an expired watch advised another that expired too.
- [`far_client_never_connects`](bug-far-client-never-connects.md) A Go client that is further away than its `AttemptTimeout` never gets through.
- [`far_typescript_client_never_connects`](bug-far-typescript-client-never-connects.md) A far TypeScript client never connected.
- [`far_watch_of_a_busy_actor_never_starts`](bug-far-watch-of-a-busy-actor-never-starts.md) A Python client that was 200 ms away could not watch a busy actor.
- [`feed_readers_misplace_a_states_version`](bug-feed-readers-misplace-a-states-version.md) The Python and TypeScript feed readers misplace a state's version.
- [`first_python_clients_get_unknown_codes`](bug-first-python-clients-get-unknown-codes.md) The first Python clients get codes that they do not know.
- [`go_client_dials_only_the_dead_address`](bug-go-client-dials-only-the-dead-address.md) The Go client dialled only a name's dead address.
- [`go_client_never_gets_past_a_backlog`](bug-go-client-never-gets-past-a-backlog.md) The Go client never got past an actor's backlog.
- [`go_client_stays_on_cut_off_node_behind_balancer`](bug-go-client-stays-on-cut-off-node-behind-balancer.md) The Go client stayed on a cut-off node behind a balancer.
- [`go_client_takes_any_200_for_a_read`](bug-go-client-takes-any-200-for-a-read.md) The Go client took a proxy's page for an empty actor.
- [`go_client_waits_behind_bad_links`](bug-go-client-waits-behind-bad-links.md) The Go client held messages while one node's links to its peers were bad.
- [`go_resend_lets_later_message_overtake`](bug-go-resend-lets-later-message-overtake.md) A message that was sent again let a later one overtake.
- [`go_single_send_is_resent_unseen`](bug-go-single-send-is-resent-unseen.md) A Go client said "not applied" of a single send that `net/http` had repeated.
- [`halved_page_never_reaches_a_webhook`](bug-halved-page-never-reaches-a-webhook.md) A page that had to be halved never got through to a slow webhook.
- [`heal_with_backlog`](bug-heal-with-backlog.md) After a heal, the last actors waited for nearly all of a client's backlog.
- [`held_callers_slow_a_go_clients_others`](bug-held-callers-slow-a-go-clients-others.md) Callers that `Go` holds slow a Go client's others.
- [`hung_actors_stop_a_clients_others`](bug-hung-actors-stop-a-clients-others.md) Messages to actors that hung held up a client's others.
- [`hung_message_blocks_its_sender`](bug-hung-message-blocks-its-sender.md) A message whose handler hung blocked its client's sends to that actor.
- [`idle_connections_lead_to_a_hung_node`](bug-idle-connections-lead-to-a-hung-node.md) Clients tried each idle connection to a hung node.
- [`if_states_404_is_applied_after_all`](bug-if-states-404-is-applied-after-all.md) A send with If-State got 404, and was then applied.
- [`interrupted_python_send_hangs`](bug-interrupted-python-send-hangs.md) An interrupted Python send made later ones hang.
- [`interrupted_python_send_passes_for_not_applied`](bug-interrupted-python-send-passes-for-not-applied.md) An interrupted Python send passed for not applied.
- [`interrupted_python_send_wakes_no_successor`](bug-interrupted-python-send-wakes-no-successor.md) An interrupted Python send woke no successor.
- [`interruptions_slow_a_python_client`](bug-interruptions-slow-a-python-client.md) Interruptions slow a Python client.
- [`kept_webhook_refuses_a_sound_event`](bug-kept-webhook-refuses-a-sound-event.md) A kept webhook called a sound event invalid after a deploy.
- [`keys_check_asks_one_node_for_all`](bug-keys-check-asks-one-node-for-all.md) `keys check` took one node's word for all.
- [`large_state_cannot_be_read_by_clients`](bug-large-state-cannot-be-read-by-clients.md) No client could read a state that was slow to show.
- [`late_answers`](bug-late-answers.md) Under a crowd of handshakes, answers come after their time-out.
- [`late_trace_stops_sender`](bug-late-trace-stops-sender.md) A caller's transport could stop the Go client's sends to a host for good.
- [`later_read_vouches_for_a_lost_position`](bug-later-read-vouches-for-a-lost-position.md) A later read vouches for a position that a recovery has lost.
- [`list_of_losses_hides_skips`](bug-list-of-losses-hides-skips.md) The list of losses did not say which had been skipped.
- [`lone_message_fails_behind_a_proxy`](bug-lone-message-fails-behind-a-proxy.md) A Go message that went alone failed behind a proxy that decodes paths.
- [`long_integer_ends_python_watches`](bug-long-integer-ends-python-watches.md) A long integer ended Python's watches.
- [`long_text_is_never_found`](bug-long-text-is-never-found.md) A query for a long text was retried until its time-out.
- [`look_back_counts_an_unsaved_turn`](bug-look-back-counts-an-unsaved-turn.md) Looking back counted a turn that was not yet saved.
- [`misspelt_message_blocks_its_actor`](bug-misspelt-message-blocks-its-actor.md) A misspelt message blocked its actor.
- [`neighbours_make_a_look_back_too_early`](bug-neighbours-make-a-look-back-too-early.md) A slow neighbour made a look back too early.
- [`not_yet_blocks_the_next_message`](bug-not-yet-blocks-the-next-message.md) An early message in doubt blocked the one that it waited for.
- [`old_clients_watch_ends_at_the_upgrade`](bug-old-clients-watch-ends-at-the-upgrade.md) An old client's watch ended at the upgrade.
- [`old_node_lists_beyond_the_prefix`](bug-old-node-lists-beyond-the-prefix.md) On an older node, a listing by prefix gave every actor.
- [`old_padded_id_applies_twice`](bug-old-padded-id-applies-twice.md) An id that an earlier version saved with its padding was applied again without it.
- [`one_doubt_guards_only_a_batchs_first_send`](bug-one-doubt-guards-only-a-batchs-first-send.md) One age of a doubt guarded only a batch's first send.
- [`one_rejection_slows_a_burst`](bug-one-rejection-slows-a-burst.md) One rejection slowed a burst.
- [`overload_outlasts_heal`](bug-overload-outlasts-heal.md) On overwhelmed cores, a split costs far more than 15 s.
- [`oversized_send_stops_its_actor`](bug-oversized-send-stops-its-actor.md) A message over a limit held up its actor for good.
- [`padded_id_applies_twice`](bug-padded-id-applies-twice.md) An id that ended in a space was two ids.
- [`page_on_another_port_operates_the_cluster`](bug-page-on-another-port-operates-the-cluster.md) A page on another port could operate a node without keys.
- [`port_closes_before_the_balancer_knows`](bug-port-closes-before-the-balancer-knows.md) Port closes before the balancer knows.
- [`proxy_refusal_sticks_in_a_go_client`](bug-proxy-refusal-sticks-in-a-go-client.md) A proxy's limit on bodies stopped a Go client's messages.
- [`proxy_timeout_is_not_applied`](bug-proxy-timeout-is-not-applied.md) A proxy's time-out passed for "not applied".
- [`python_client_crosses_answers_after_103`](bug-python-client-crosses-answers-after-103.md) Python gave one request another's answer.
- [`python_error_hides_unknown`](bug-python-error-hides-unknown.md) A Python send raised a plain exception, and was applied later.
- [`python_fork_crosses_answers`](bug-python-fork-crosses-answers.md) After a fork, one Python process got the other's answers.
- [`python_keeps_to_a_slow_node`](bug-python-keeps-to-a-slow-node.md) A Python client kept to a node that was slow to reach.
- [`python_sends_freeze_under_gevent`](bug-python-sends-freeze-under-gevent.md) Python sends froze a process under gevent.
- [`python_sends_on_a_closed_connection`](bug-python-sends-on-a-closed-connection.md) Python sent on connections that had been closed.
- [`python_threads_overtake`](bug-python-threads-overtake.md) Python threads overtook each other on the way to one actor.
- [`queued_watch_ignores_its_signal`](bug-queued-watch-ignores-its-signal.md) A TypeScript watch in a crowd was slow to end at its signal.
- [`quiet_watch_is_late`](bug-quiet-watch-is-late.md) A quiet watch's comment came after its time-out.
- [`rare_rejections_starve_a_far_go_client`](bug-rare-rejections-starve-a-far-go-client.md) Rare rejections starved a far Go client.
- [`reads_are_stale_behind_a_cache`](bug-reads-are-stale-behind-a-cache.md) A cache served old reads.
- [`refused_batches_are_not_counted`](bug-refused-batches-are-not-counted.md) Refused batches are not counted.
- [`refused_watches_of_one_actor_stop_sends`](bug-refused-watches-of-one-actor-stop-sends.md) Refused watches of one actor stopped a client's sends.
- [`refused_watches_stop_a_clients_sends`](bug-refused-watches-stop-a-clients-sends.md) Refused watches stopped a client's sends.
- [`rejected_messages_stall_a_go_clients_line`](bug-rejected-messages-stall-a-go-clients-line.md) Each rejected message stalled a Go client's line.
- [`rejections_of_many_actors_stall_a_go_client`](bug-rejections-of-many-actors-stall-a-go-client.md) Rejections at many actors stalled a Go client.
- [`repeat_behind_the_head_says_not_applied`](bug-repeat-behind-the-head-says-not-applied.md) A repeat of a message in doubt was told "not applied".
- [`repeat_with_bad_token_loses_its_place`](bug-repeat-with-bad-token-loses-its-place.md) A repeat with a bad token lost its message's place.
- [`repeated_webhook_says_not_applied`](bug-repeated-webhook-says-not-applied.md) A repeated webhook said "not applied" of an applied message.
- [`respelled_webhook_repeat_is_told_not_applied`](bug-respelled-webhook-repeat-is-told-not-applied.md) A webhook's repeat in another spelling was told "not applied".
- [`retry_hears_a_stale_not_yet`](bug-retry-hears-a-stale-not-yet.md) A retry heard a "not yet" that no longer held.
- [`returned_shard_stays`](bug-returned-shard-stays.md) A shard that was given back stayed on a node that had become much busier.
- [`reused_address_takes_sends`](bug-reused-address-takes-sends.md) Another cluster at an old address acknowledged a client's sends.
- [`rewritten_path_reaches_another_actor`](bug-rewritten-path-reaches-another-actor.md) A proxy that tidied paths led requests to another actor.
- [`rotation_with_hosts_cuts_off_old_nodes_clients`](bug-rotation-with-hosts-cuts-off-old-nodes-clients.md) A rotation with --hosts cut off the clients of earlier nodes.
- [`running_clients_are_cut_off_by_key_rotation`](bug-running-clients-are-cut-off-by-key-rotation.md) A rotation of the keys cut off running clients.
- [`scan_pays_for_deleted_items`](bug-scan-pays-for-deleted-items.md) A scan paid for deleted items.
- [`send_overtakes_an_earlier_webhook`](bug-send-overtakes-an-earlier-webhook.md) A send overtook an earlier webhook's message.
- [`send_passes_its_proxy_by`](bug-send-passes-its-proxy-by.md) `keelhaul send` and `get` passed the proxy by.
- [`short_number_stops_every_node`](bug-short-number-stops-every-node.md) A batch of 6 kB ended every node.
- [`silent_proxy_delays_sends`](bug-silent-proxy-delays-sends.md) A proxy that closes in silence delays a far Go client's sends.
- [`slow_commits_outlast_a_go_clients_attempts`](bug-slow-commits-outlast-a-go-clients-attempts.md) Slow commits outlast a Go client's attempts.
- [`slow_failure_blocks_small_clients`](bug-slow-failure-blocks-small-clients.md) One slow failure stopped a Python or TypeScript client's sends to an actor.
- [`slow_not_yet_stops_a_source`](bug-slow-not-yet-stops-a-source.md) A slow "not yet" was never heard.
- [`small_clients_never_get_past_a_backlog`](bug-small-clients-never-get-past-a-backlog.md) The Python and TypeScript clients never got past an actor's backlog.
- [`stalled_batch_counts_a_thousand_sends`](bug-stalled-batch-counts-a-thousand-sends.md) A stalled batch of two sends counted as a thousand.
- [`stand_in_costs_a_request_its_connection`](bug-stand-in-costs-a-request-its-connection.md) A test of typed reads failed about one time in twenty.
- [`starved_watch_skips_a_turn`](bug-starved-watch-skips-a-turn.md) A starved client's watch skipped a turn.
- [`states_list_ignores_its_prefix`](bug-states-list-ignores-its-prefix.md) A list of states passed over `?prefix=`.
- [`stuck_actors_delay_a_go_clients_others`](bug-stuck-actors-delay-a-go-clients-others.md) Thousands of stuck actors delayed a Go client's other messages.
- [`stuck_actors_stop_a_go_client`](bug-stuck-actors-stop-a-go-client.md) Messages to stuck actors filled a Go client, and stopped its others.
- [`successor_of_repeat_overtakes`](bug-successor-of-repeat-overtakes.md) A message that names only a repeat can overtake what that comes after.
- [`token_rotation_ends_watches`](bug-token-rotation-ends-watches.md) Rotating a token ended every watch.
- [`trusting_drops_an_added_authority`](bug-trusting-drops-an-added-authority.md) An authority that a program added was no longer trusted.
- [`typescript_burst_jams_a_narrow_uplink`](bug-typescript-burst-jams-a-narrow-uplink.md) A burst from the TypeScript client jams a narrow uplink.
- [`typescript_client_crashes_its_process`](bug-typescript-client-crashes-its-process.md) The TypeScript client ended its process.
- [`typescript_crowd_starts_late`](bug-typescript-crowd-starts-late.md) A TypeScript client's crowd of watches started late.
- [`typescript_large_number_changes_value`](bug-typescript-large-number-changes-value.md) TypeScript sent a large number as another integer.
- [`typescript_large_number_is_refused_for_any`](bug-typescript-large-number-is-refused-for-any.md) An `any` refused TypeScript's large numbers.
- [`typescript_null_id_drops_messages`](bug-typescript-null-id-drops-messages.md) TypeScript gave every message with a null id the id "null".
- [`typescript_null_skips_items`](bug-typescript-null-skips-items.md) TypeScript took null for the text "null".
- [`typescript_redirect_says_not_applied`](bug-typescript-redirect-says-not-applied.md) TypeScript followed a redirect, and said "not applied".
- [`typescript_rounds_integers`](bug-typescript-rounds-integers.md) TypeScript rounded integers above 2^53.
- [`typescript_stays_on_cut_off_node_behind_balancer`](bug-typescript-stays-on-cut-off-node-behind-balancer.md) The TypeScript client stayed on a cut-off node behind a balancer.
- [`typescript_takes_any_200_for_a_read`](bug-typescript-takes-any-200-for-a-read.md) TypeScript and Python took a proxy's page for a read.
- [`typescript_webhook_outlasts_its_signal`](bug-typescript-webhook-outlasts-its-signal.md) A TypeScript webhook's call outlasted its signal and its time-out.
- [`unanswered_reset_stops_a_webhook_sink`](bug-unanswered-reset-stops-a-webhook-sink.md) An unanswered reset stopped a webhook's sink for good.
- [`unknown_message_is_dropped_and_overtaken`](bug-unknown-message-is-dropped-and-overtaken.md) The Go client said "unknown", dropped the message, and let the next one pass.
- [`unknown_message_loses_its_place_to_a_403`](bug-unknown-message-loses-its-place-to-a-403.md) A 403 took the place of a message that had heard ErrUnknown.
- [`unread_webhook_is_told_unknown`](bug-unread-webhook-is-told-unknown.md) A webhook that gave up before its body was read was told Unknown.
- [`waiting_callers_fill_a_go_client`](bug-waiting-callers-fill-a-go-client.md) Callers who wait for stuck actors fill a Go client.
- [`waiting_repeat_outlives_its_id`](bug-waiting-repeat-outlives-its-id.md) A repeat that waited outlived its id.
- [`watch_asks_only_its_stopped_seed`](bug-watch-asks-only-its-stopped-seed.md) A watch asked only its stopped seed.
- [`watch_from_a_lost_position_still_skips`](bug-watch-from-a-lost-position-still-skips.md) A watch whose last turn had outlived the retention skipped turns after a recovery.
- [`watch_keeps_an_old_pause_as_distance`](bug-watch-keeps-an-old-pause-as-distance.md) A watch kept an old pause as distance.
- [`watch_loses_its_advice`](bug-watch-loses-its-advice.md) A watch at a wrong address gave no advice.
- [`watch_skips_turns_after_a_recovery`](bug-watch-skips-turns-after-a-recovery.md) A watch skipped new turns after a forced recovery.
- [`watch_skips_turns_behind_a_paused_node`](bug-watch-skips-turns-behind-a-paused-node.md) A watch without a position began late, and skipped turns.
- [`watch_stays_on_a_full_node`](bug-watch-stays-on-a-full-node.md) Behind a balancer, a watch kept asking a node that had no room.
- [`watch_without_a_token_skips_turns`](bug-watch-without-a-token-skips-turns.md) A watch from a position without a token skipped turns after a recovery.
- [`webhook_with_other_values_is_denied_before_its_look_up`](bug-webhook-with-other-values-is-denied-before-its-look-up.md) A webhook's repeat with other values is told "not applied" before its look-up.
- [`eventsource_ends_during_an_upgrade`](bug-eventsource-ends-during-an-upgrade.md) A browser's watch ended during a rolling upgrade. Superseded by [190](../../decisions/190-one-planned-stop.md). **Superseded:** [others](../README.md#superseded).
- [`reply_changes_before_version_13`](bug-reply-changes-before-version-13.md) A reply that changes before version 13 is misread.
