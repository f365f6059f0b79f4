# Keys and tokens

- [`absolute_name_keeps_a_node_from_starting`](bug-absolute-name-keeps-a-node-from-starting.md) A node with an absolute name could not start under new keys.
- [`appended_tokens_are_ignored`](bug-appended-tokens-are-ignored.md) What followed the list in tokens.json was ignored.
- [`bad_certificate_blocks_revocation`](bug-bad-certificate-blocks-revocation.md) A bad certificate for the API held back every revocation.
- [`certificate_lacks_a_services_names`](bug-certificate-lacks-a-services-names.md) The manifest's certificate lacked two names of its Service.
- [`crash_answer_quotes_the_programs_log`](bug-crash-answer-quotes-the-programs-log.md) A sender was told the last line of the program's log.
- [`damaged_file_keeps_revoked_tokens`](bug-damaged-file-keeps-revoked-tokens.md) A mistake in a file of keys held back a revocation.
- [`earlier_command_drops_the_keys_limits`](bug-earlier-command-drops-the-keys-limits.md) A rotation by an earlier command dropped the keys' limits.
- [`emptied_types_grant_every_type`](bug-emptied-types-grant-every-type.md) A token whose last type was taken away reached every type.
- [`erase_token_reads_old_replies`](bug-erase-token-reads-old-replies.md) A token that may only erase could read old replies.
- [`failures_text_shows_the_state_to_a_sender`](bug-failures-text-shows-the-state-to-a-sender.md) A token that may only send was told a stored card number.
- [`flood_pushes_out_a_new_node`](bug-flood-pushes-out-a-new-node.md) A flood could push a new node out of the port for peers.
- [`given_up_nodes_serve_after_a_rotation`](bug-given-up-nodes-serve-after-a-rotation.md) After a rotation of keys, nodes that a recovery had given up served again.
- [`idle_strangers_keep_a_node_out`](bug-idle-strangers-keep-a-node-out.md) Idle strangers kept a restarted node out.
- [`keys_for_any_site_go_unreported`](bug-keys-for-any-site-go-unreported.md) Nothing but `keys rotate` told of keys that can vouch for any site.
- [`limited_token_sees_a_namesakes_reply`](bug-limited-token-sees-a-namesakes-reply.md) A limited token saw the reply to a message with a like name.
- [`lost_revocation`](bug-lost-revocation.md) A revoked token came back.
- [`mistyped_subcommand_exits_0`](bug-mistyped-subcommand-exits-0.md) A mistyped subcommand exited with 0.
- [`node_vouches_for_any_site`](bug-node-vouches-for-any-site.md) A node can vouch for any site to whoever trusts ca.crt.
- [`peer_lobbies_outgrow_memory`](bug-peer-lobbies-outgrow-memory.md) Strangers on the ports between nodes held memory that no share has.
- [`redone_turn_names_no_token`](bug-redone-turn-names-no-token.md) A redone turn named no token.
- [`retaken_rotation_skips_every_check`](bug-retaken-rotation-skips-every-check.md) A rotation checked nothing when it took step 1 again.
- [`revoke_leaves_a_second_entry`](bug-revoke-leaves-a-second-entry.md) A revoked token went on working if the file had it twice.
- [`revoked_connections`](bug-revoked-connections.md) A revoked token kept all of a node's connections.
- [`revoked_watcher`](bug-revoked-watcher.md) A revoked token saw turns for 22 s more.
- [`rotation_through_an_old_node_asks_for_no_gone`](bug-rotation-through-an-old-node-asks-for-no-gone.md) A rotation took an old node's silence for "nothing was given up".
- [`slow_bodies_keep_out_batches`](bug-slow-bodies-keep-out-batches.md) One token's slow bodies kept out other tokens' large batches.
- [`stranger_memory`](bug-stranger-memory.md) A stranger took a node to 1.7 GiB in a second.
- [`strangers_cut_off_a_webhook`](bug-strangers-cut-off-a-webhook.md) Strangers cut off a webhook whose token was the URL's password.
- [`strangers_keep_their_places`](bug-strangers-keep-their-places.md) Strangers, or one token, could lock every new client out.
- [`token_for_no_time_never_expires`](bug-token-for-no-time-never-expires.md) `token add --expires-in 0s` made a token that never expires.
- [`uncaught_exception_logs_its_text`](bug-uncaught-exception-logs-its-text.md) An uncaught exception in a worker put its text into the log.
- [`unread_answers`](bug-unread-answers.md) The weakest token could have all others refused.
- [`unread_reports_shed_others`](bug-unread-reports-shed-others.md) Reports that nobody reads get others refused.
- [`unreadable_key_holds_back_a_revocation`](bug-unreadable-key-holds-back-a-revocation.md) A node that could not open its cluster.key took up no revocation.
- [`waiting_repeats_starve_other_tokens`](bug-waiting-repeats-starve-other-tokens.md) Waiting repeats of a large body starve other tokens.
- [`tiny_repeats_starve_other_tokens`](bug-tiny-repeats-starve-other-tokens.md) Tiny repeats of a large body starved other tokens. Superseded by [185](../../decisions/185-redeliveries-by-digest.md). **Superseded:** [others](../README.md#superseded).
- [`worker_logs_a_panics_value`](bug-worker-logs-a-panics-value.md) A worker's report of a crash reached the log with the panic's value.
