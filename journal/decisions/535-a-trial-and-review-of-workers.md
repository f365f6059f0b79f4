# A trial and review of workers after a crash

By somebody who wrote none of [530](530-go-in-workers-after-a-crash.md). The four mends below are the reviewer's, and have had no second reader.

## The trial

Three or five supervised nodes with six shards, on four shared cores. Six clients sent to 30 uneven keys, and every fourth turn made mail, a timer and a call.
The check: each key's replies are exactly 1 to n, and its state, mail, timers and calls add up. Each case ran once, for 20 to 60 s. No answer was wrong.

| Case | Deaths |
| --- | --- |
| A send that calls `log.Fatal` or `os.Exit`, sent three times; a fatal read | 2 |
| Fatal mail, timers and providers: exit, overflow, a panic in a goroutine. Then a rolling restart, and then a fix | 2, and none once parked. The fix applied each once |
| A provider that leaks for seconds | **3**, before its mend |
| A fatal timer with five replicas | 3 |
| A send that hangs, spins or leaks | 0, 0, 1 |
| A bad release rolled out and back | 2. The hour in workers outlasts the rollback |
| One new node beside two of `5002eb52` | 2 |
| SIGKILL of one node, of a second, and of all | Workers from the second on |
| A power cut of one node, and two of all, with a new boot id | No call ran in a worker |

An hour was played only in virtual time. One run of the power cuts had three deaths. Its nodes shared a boot id, which it had changed under two that ran on.

## What was mended

**A loss of power cost an hour at 43%.** Now an end is no death if the machine has rebooted since, and Go has reported no crash.

| Evidence of a reboot | Verdict |
| --- | --- |
| The page in `--run-dir` is gone | A container without a lasting one loses it at each crash, so a fatal message would kill for ever |
| All nodes ended at about the same time | A guess. So does a late panic that has reached each |
| **The kernel's boot id has changed** | A fact. Without one the end counts |

The price: `os.Exit` that is followed by a reboot goes uncounted. So `TestALossOfPowerHidesNoDeath` is the open `TestBugUntoldDeathRepeats` again, as under the quarantine.
SIGKILL of all nodes, or of two zones, still costs the hour, since nothing recorded tells it from running out of memory.

**`two_kills_convict_a_handler_with_scratch_memory` was untested, and not gone.** Calls piled up while a worker started, passed its memory together, and did so in the next. Each crash began the hour anew.
Its deleted workload crashed 30 workers in a minute. Now calls begin as far apart as they came, and crash none. A call may so wait until twice `Setup`'s time after the launch, though none for longer than `Setup`.
On real nodes with 40 hungry clients, refusals ended about 25 s after two kills both with and without this. Those clients wait for their answers, so little piles up.

**A `Setup` of over a minute stalled actors for 60 s of every 70,** for the hour. Now they wait for the first such start only.

**A slow death outlasted a handover, and so killed three times.** A provider took seconds to use up the memory. The first victim restarted and got its shard back while the call still ran on the second.
The quarantine passes that test. Now a former host answers a poll only once the shard's turns and attempts have returned or been abandoned, and until then counts as a death. That costs two atomic additions a turn, which was not measured.

- Telling peers of each call under way at a handover would send a returning zone's payments to workers.
- Waiting for `Host.Lead` to return was tried, and failed: it waits for neither turns nor attempts.
- A provider that ignores its context can now delay a handover, or put the new host on workers until it returns, while one of the shard's replicas is down or has lately died.

## The replaced tests: agreed

| | Verdict |
| --- | --- |
| The providers' tests, the renamed ones and the simulator's | As strict or stricter. The limits of deaths are unchanged |
| `TestBugSandboxDecides...`, `TestBugSuspectCallNeverAcquitted`, `TestRealCrashThatNoSandboxRepeatsIsParked` | They need a child that differs from its node, which the design forbids. A program that asked no longer compiles, and the changelog has its step. Nothing detects a difference that is made by other means |
| `TestKillingThreeNodesStallsNoHandlerForASlowStart` | Not in 530's table. It passed, and is now the open `slow_setup_delays_workers`. That is a real loss. But to run code in the node meanwhile is what let a burst kill five |
| `TestSoundCallsStopPassingTheLimitTogether` | Not in the table either. `TestCallsThatWaitForAWorkerDoNotPassItsMemoryTogether` has the pile-up. Calls that truly come at once are found sound by groups, each time |
| `TestBugEachMessageKillsOneNode`, and the frequent cases of `RepeatingTimerKills`, `LateExitKillsForEver`, `ReadThatLeavesACrashBehind...` and `ALeakIsFound...` | Deaths are now counted whatever ran. `TestFatalMessagesOfManyActorsKillNoMoreThanOneDoes` is new, and `TestACrashThatIsNoCallsOwn...` has the late crashes |
| `TestBugSlowGoroutineKillsANodeADay`, and the daily case of `RepeatingTimerKills` | **Lost.** Such a timer now kills a node a day, as in the open `TestBugRareDeathsRepeat`. Reported crashes could count until a deploy, but then two in a month would halve the speed for good. A failover a day costs less |
| The four scripts on real nodes | Run again from their last version: all held, with 3 deaths for the late panic and for the slow service. `one_crash...` holds because one crash starts no worker |

Of the eleven closed bugs:

- Gone with holds and throttles: `four_kills_bar_a_message`, `many_kills_hold_a_sound_provider`, `parked_late_crash_throttles_its_handler`, `bad_release_holds_sound_nodes_by_its_sandbox` and `one_crash_puts_a_handler_in_single_file`.
- Gone, and tested: `fatal_provider_kills_again`, `fatal_provider_of_slow_service_kills_for_ever` and `late_panic_beside_busy_handlers_kills_for_ever`. `deadly_only_in_a_node` is gone since nothing is rehearsed.
- `handler_hangs_in_every_sandbox` is ruled out, and not mended: a handler that waits for what only `Node.Start` makes fails for the hour.
- The one with scratch memory is above.

## The other prices

- A slow `Setup`, `Node.Start` and a `Node` without `Isolate` each have a step in the changelog. For them users get providers that are contained, and no hold on sound code.
- A fatal message that is forgotten after an hour kills about one node an hour, and stays an open bug.
