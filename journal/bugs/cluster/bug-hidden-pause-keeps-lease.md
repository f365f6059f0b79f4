# A machine whose clocks miss a pause wakes with its lease

`hidden_pause_keeps_lease`. **Open.** It is what [`lease_outlasts_suspension`](bug-lease-outlasts-suspension.md) left. It breaks P25, and gives no wrong answer.

**How it shows.** In `TestBugHiddenPauseKeepsLease` a node is cut off, and the clock of its lease stands still for a minute. It then still holds the lease, for up to 4 s of its own time.
That is so where a hypervisor hides a pause from its guest, and for any suspension on other systems than Linux. No real machine was paused.

**What it costs.** The other nodes of the minority have lost their leases, and acknowledge nothing. So, by reading, a turn is committed only if most of its shard's replicas were paused in that way.
It is then on a majority of replicas, and stands.

**Why no fix is possible** for a hidden pause. The node has the same clocks and the same packets as one that was cut off a moment ago, which may work on. Only a round with most of the cluster for each commit would do without a clock.

**Tried, for macOS.** We added the difference between `CLOCK_MONOTONIC_RAW`, which by its manual counts sleep, and `CLOCK_UPTIME_RAW`, which does not. It compiled, but we had no Mac to run it on, and no test could fail without it, so it was not kept.

**Meanwhile.** Run nodes on Linux, and stop a node before you pause its machine.
