# Two kills convict a handler that needs much memory for a moment

`two_kills_convict_a_handler_with_scratch_memory`. It is open, and breaks P26 and P137.

**Who found it.** One of our testers.

**How it shows.** A sound handler needs 32 MiB for 20 ms, and gets 20 messages a second, on nodes of 256 MiB. After two kills 97% of its sends failed, for minutes. It came with [rehearsals](bug-sandbox-refusal-is-final.md).

**The cause.** Rehearsals pile up while a sandbox starts, and then all ran at once and passed its limit of memory. No call did so alone, which counted as proof of a crash by two at once. Each new sandbox began with such a pile.

**The attempts.** In the first, a sandbox that ran out of memory with several calls in it proved nothing, and the next ran an eighth as many at once. Then 0 to 3% of the sends failed.
But testers showed two new faults. A busy handler whose goroutine eats memory was no longer contained: 17 deaths in 150 s, with no end, against 4 (`leak_in_a_busy_handler_kills_for_ever`).
And 55% of sound sends timed out behind looping ones, against 1% (`sound_calls_queue_behind_hungry_ones`).

The second excused a crash only while calls ran that had waited for the sandbox to start. That contained the leak after 6 deaths, but 97% of the sound sends failed again, on a busy machine.

Both are undone. Nodes that die for ever stop every actor, and this bug only one handler.

The third stays: after such a crash [the handler's rehearsals begin one by one](bug-one-crash-holds-a-handler-with-scratch-memory.md), so the crashes stop, and the hold ends.

**What is left.** After kills, the first crash still counts as proof, since a leak's deaths look like kills. So the handler is held for 10 s or more, and for an hour each rehearsal lasts a second longer.
The rehearsals take turns only once that crash's calls have been repeated, which is slow if the program is slow to start. Calls that keep their memory for well over 100 ms still overlap, and can be held for as long as the load lasts.

**Test.** `TestBugTwoKillsConvictAHandlerWithScratchMemory`, which is expected to fail. For the other side, `TestALeakIsFoundThoughItsCallsComeInCrowds` and `TestOneHungryCallLeavesTheOthersTheirPace`.

**Since closed,** with its tests, when [workers replaced the quarantine](../../decisions/530-go-in-workers-after-a-crash.md).
