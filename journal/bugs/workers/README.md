# Workers

- [`added_plugin_escapes_the_pin`](bug-added-plugin-escapes-the-pin.md) A module that the next release added ran under the old build's name.
- [`base_exception_logs_its_text`](bug-base-exception-logs-its-text.md) An uncaught `BaseException` put its text into the log.
- [`costly_sound_turns_overrun`](bug-costly-sound-turns-overrun.md) A burst of sound turns that compute all overran, and ended the node.
- [`deleted_bystander_stops_workers`](bug-deleted-bystander-stops-workers.md) Deleting a file that was never read stopped new workers.
- [`deploy_uses_up_attempts`](bug-deploy-uses-up-attempts.md) A deploy used up a call's attempts.
- [`dropped_package_stops_workers`](bug-dropped-package-stops-workers.md) A package that a deploy removes leaves a Node.js node without new workers.
- [`early_run_path_escapes_the_pin`](bug-early-run-path-escapes-the-pin.md) A file that `runpy` ran before the library's import was not pinned.
- [`failed_workers_leave_their_copies`](bug-failed-workers-leave-their-copies.md) Workers that failed left their copies.
- [`fatal_call_uses_up_its_neighbours_attempts`](bug-fatal-call-uses-up-its-neighbours-attempts.md) A fatal call used up its neighbours' attempts.
- [`fatal_timers_stall_sound_sends_in_go`](bug-fatal-timers-stall-sound-sends-in-go.md) A burst of fatal timers kept sound sends waiting.
- [`fetch_gives_a_call_anothers_answer`](bug-fetch-gives-a-call-anothers-answer.md) `fetch` gave a call another's answer.
- [`folder_without_init_escapes_the_pin`](bug-folder-without-init-escapes-the-pin.md) A later import from a subfolder without `__init__.py` was neither pinned nor named.
- [`forks_lack_native_threads`](bug-forks-lack-native-threads.md) Python's workers lacked a library's threads.
- [`forks_share_an_open_file`](bug-forks-share-an-open-file.md) Python's workers shared the position in a file.
- [`generated_module_stops_a_python_node`](bug-generated-module-stops-a-python-node.md) A generated module kept a node from starting.
- [`held_call_leaves_once_its_worker_starts`](bug-held-call-leaves-once-its-worker-starts.md) Held and cancelled calls left once their worker had started.
- [`index_misses_a_change_in_another_file`](bug-index-misses-a-change-in-another-file.md) An index missed a change in another file.
- [`installed_plugin_escapes_the_pin`](bug-installed-plugin-escapes-the-pin.md) A Python package that the next release installed ran under the old build's name.
- [`installed_programs_later_import_escapes_the_pin`](bug-installed-programs-later-import-escapes-the-pin.md) A Node.js program that was installed as a package had no later import pinned.
- [`killed_provider_never_runs_out_of_attempts`](bug-killed-provider-never-runs-out-of-attempts.md) A provider whose worker was killed never ran out of attempts.
- [`killed_workers_stay_as_zombies`](bug-killed-workers-stay-as-zombies.md) Killed workers stayed as zombies.
- [`late_thread_reads_for_other_actors`](bug-late-thread-reads-for-other-actors.md) A thread that outlived its turn read in other actors' names.
- [`nested_package_escapes_the_pin`](bug-nested-package-escapes-the-pin.md) A worker ran an old library with the next release's nested package.
- [`new_files_leave_python_without_workers`](bug-new-files-leave-python-without-workers.md) After a deploy's copy a Python node could start no worker.
- [`new_worker_reads_the_next_data_file`](bug-new-worker-reads-the-next-data-file.md) A new worker read the next release's data files.
- [`next_tick_drops_a_change`](bug-next-tick-drops-a-change.md) A change that was left to the next tick was acknowledged, and never made.
- [`one_providers_slip_stops_every_service`](bug-one-providers-slip-stops-every-service.md) One provider's slip stopped the calls to every service.
- [`pin_kills_a_programs_threads`](bug-pin-kills-a-programs-threads.md) A TypeScript program could start no thread.
- [`pin_takes_a_file_for_its_folder`](bug-pin-takes-a-file-for-its-folder.md) Node.js's pin took a file for the folder of the same name.
- [`python_providers_outrun_their_concurrency`](bug-python-providers-outrun-their-concurrency.md) Python's providers outran their concurrency.
- [`reading_the_stack_fails_a_turn`](bug-reading-the-stack-fails-a-turn.md) A Python handler that read its stack always failed.
- [`renamed_file_is_in_neither_release`](bug-renamed-file-is-in-neither-release.md) A renamed file was in neither release.
- [`replaced_worker_runs_the_next_release`](bug-replaced-worker-runs-the-next-release.md) A replaced worker ran the next release.
- [`required_es_module_escapes_the_pin`](bug-required-es-module-escapes-the-pin.md) What a required ES module imported escaped the pin.
- [`resolved_path_reads_the_next_release`](bug-resolved-path-reads-the-next-release.md) A resolved path led to the next release.
- [`spinning_worker_outlives_its_node`](bug-spinning-worker-outlives-its-node.md) A worker in a regular expression outlived its node.
- [`threads_swap_items`](bug-threads-swap-items.md) A handler's threads got each other's items.
- [`timeout_gives_actors_each_others_state`](bug-timeout-gives-actors-each-others-state.md) A time-out gave actors each other's states.
- [`turn_in_a_worker_gets_a_stale_now`](bug-turn-in-a-worker-gets-a-stale-now.md) A turn that waited for a worker got a stale time.
- [`two_releases_share_a_build`](bug-two-releases-share-a-build.md) Two releases had one build's name.
- [`unchanged_large_file_stops_workers`](bug-unchanged-large-file-stops-workers.md) A large file that was copied again stopped new workers.
- [`unforked_python_loads_the_next_release`](bug-unforked-python-loads-the-next-release.md) A source that was loaded by its path escaped the pin.
- [`vm_script_escapes_the_pin`](bug-vm-script-escapes-the-pin.md) A script that was run by `node:vm` came from the next release.
- [`worker_does_not_read_what_it_wrote`](bug-worker-does-not-read-what-it-wrote.md) A worker did not read what it had written.
- [`worker_rereads_the_config`](bug-worker-rereads-the-config.md) Go's workers read `--config` again.
- [`worker_that_hangs_at_its_start_keeps_shards`](bug-worker-that-hangs-at-its-start-keeps-shards.md) A node whose workers hung at their start kept its shards.
