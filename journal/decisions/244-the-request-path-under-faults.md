# The rewritten request path, under faults

An independent check of lanes, staged drafts, batches in the gateway and router, binary frames and the Go client's backlog. Real nodes were killed, paused and cut off under load, and what the clients saw was held against the promises.
The runs shared four cores for 40 minutes, on a machine whose load average was 45 to 180. No run showed a wrong answer, or a message lost, repeated or out of order. Both finds came from reading.

## Finds

**One send in a mailbox kept its whole batch in memory.** A job pointed to its batch, that to its task, and the task to every send of the request. The gateway stops counting those at its time-out, but the job stays until its actor gets to it, counted as 2 KiB.
A real node with `--memory 256MiB` got batches of 6 MB with a time-out of 200 ms, for 22 s:

| One small send of each batch went to | Peak |
| --- | --- |
| an idle actor | 128 MiB |
| an actor with 25 s of work in its mailbox | 534 MiB |
| the same, after "Let a send in a mailbox keep no other of its batch" | 105 MiB |

The task now lets go of each send that is answered. `TestASendInAMailboxKeepsNoOtherOfItsBatch` still failed after that, with 7.5 MB in place of 39: the abandoned request kept its closed connection too, and now does not. The 105 MiB was measured before that last step.
A job still keeps its task's list of arrivals, about 5 KiB. The fix copies that list once for each task; its cost in speed was not measured.

**An actor's time could step back within a batch.** A timer's turn read the clock afresh, and the send behind it got the batch's older reading. The lane now reads the clock again after a timer. This was not reproduced.

## Runs

| Run | Code | Faults | Messages | Result |
| --- | --- | --- | --- | --- |
| Recorder, seed 13: backlogs on five nodes | before the fix | 10 | 547,479 | held |
| Seed 31: odd ids and chains of `after` | while the fix was made | 6 | 59,600 | held |
| Seed 39: oversized turns beside timers | while the fix was made | 8 | 32,458 | held |
| Seed 5: old and empty disks, all killed | `b77b3f2e` | 56 | 168,224 | held |
| Seed 401: several faults at once, with power cuts, clocks, moves and two restores | `b77b3f2e` | 116 | 129,320 | held |
| Audit: `libraries`, `deltas`, `many-ids`, `fatal`, `slow-actors` | with the fix | 68 | 261,702 | held |
| Audit: `workflows` | with the fix | 23 | 62,207 | **`deadline` 8** |
| The same again | `b77b3f2e` | 26 | 58,537 | **`deadline` 5** |
| `keelhaul chaos --seed 244 --rate 60`, eight scenarios, nodes with the race detector | `39a7ac3b` | 8 | 22,411 | **failed**; no race |
| The same with ordinary nodes | `39a7ac3b` | 42 | 25,997 | held; resumed within 2.9 s |

**`workflows`.** Answers came up to 1.8 s after their time-outs, all within seconds of a restart of every node, and most had waited about a second for a connection. The first guess was that other tests on the same cores were to blame, but it failed without them too.
It matches the open bug `late_answers`, by which this plan [failed at version 6](172-the-promises-checked-at-version-6.md). Whether the new store makes it worse was not measured.

**The race detector's run.** A provider's very long refusal overran attempt after attempt, and its node took that for endless loops and stopped itself. Nothing restarted it, so the upgrade of a second node left no majority, and actors waited up to 44 s. That call never ended. No check of safety failed.
The likely cost is `limits.Cut`, which repairs all of a text, up to 64 MiB here, before it cuts it. That was not profiled.

**Scripts of earlier bugs.** Ten held: `busy_actor_starves_in_the_go_client`, `go_client_never_gets_past_a_backlog`, `timer_burst_delays_all_other_timers`, `timers_wait_behind_one_actors_backlog`, `slow_actor_holds_others_parked_timers`, `mail_waits_behind_another_kind`,
`oversized_send_stops_its_actor`, `watch_skips_turns_behind_a_paused_node`, `retry_of_retired_message_says_not_applied` and `python_client_crosses_answers_after_103`. Four could not be set up as they are:

- `timer_name_pays_twice` holds once its restore has `--release-calls`.
- `box_leaves_with_a_fee_unpaid` allows a question 200 reads, and here one took 458, or 0.5 s. A copy that waits longer holds.
- `stuck_actors_stop_a_go_client` needs a rollback that the deploy gate now refuses. `stuck_actors_delay_a_go_clients_others` begins in the same way.

## Not tried

Whole decks of `make promises`, the audit's floods, frames through a proxy or at a rolled-back node, a store larger than memory, and erasure under faults.
