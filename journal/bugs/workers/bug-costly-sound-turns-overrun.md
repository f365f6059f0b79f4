# A burst of sound turns that compute all overran, and ended the node

**Found by** independent testers: `costly_sound_timers_overrun_in_the_node`, `burst_of_costly_sound_sends_stops_a_node` and `costly_sound_turns_all_overrun_in_a_worker`.

**How it showed.** Of 60 timers of 0.4 s on two cores, at most 4 fired, and the node exited as if they were endless loops. In a worker, 895 of 900 sends of 40 ms got 500.

**Cause.** Only the admission queue bounded such runs, by waiting for an idle processor. But that wait also ends every 10 ms, when Go polls the network, and it knows nothing of a worker. So 30 runs shared two cores, and each took 6 s.

**Fix.** A gate for each handler counts its runs, in the process that makes them: [645](../../decisions/645-a-gate-for-runs-that-compute.md).

**Tests.** `TestRealSoundRunsThatComputeTakeTurns`, `TestAGateBoundsOnlyRunsThatCompute`.

**Cost.** A sound turn can wait behind a burst of the same handler's. The decision has the rest.
