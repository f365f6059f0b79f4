# Many slow actors kept other actors' messages parked

`many_slow_actors_hold_parked_retries`. Fixed.

**Who found it.** A test, of what [an earlier fix](bug-slow-actor-holds-others-parked-timers.md) had left. One of our testers read the three smaller faults below from the code.

**How it showed.** After a fix was deployed, 100 slow actors with 20 parked timers each kept those of quick actors in their shard parked for over 15 s.

**The cause.** A shard had 64 places for actors that retry, and an actor kept its place until it had tried all its messages.

**The fix.** There are no places (`internal/host/retry.go`). Retries are charged to the memory for messages and paced by the admission queue, as timers are. Parked calls have a pass and a share of their own, so that a silent service holds up no parked mail or timer. Also:

- A retry that is refused for memory is repeated after a second. It used to wait 5 minutes.
- `keelhaul_host_parked` is counted apart from the retries. It stayed at zero on a new host until the last actor had begun.
- An actor's parked rows are read within the node's bound on reads.

**Tests.** `TestBugManySlowActorsHoldParkedRetries`, `TestParkedMessagesAreCountedWhileTheirRetriesWait` and `TestARetryThatIsRefusedForMemoryIsSoonRepeated`. The bound on reads has none.

**Cost.** Each kind of retries may take a quarter of the memory for messages. A round of retries reads the list of parked messages twice more. No format has changed.

**What is left.** Memory is still finite. By the constants, some 1,400 actors retry at once for each GiB of `--memory`, and if all of those are slow the next waits for one of them.
