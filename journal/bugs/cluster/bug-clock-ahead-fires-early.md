# One wrong clock fired a day's timers early

`clock_ahead_fires_early`

**How it showed.** One node of three restarted with its clock a day ahead. It was given its shards back, and at once fired every timer of the next day.

**The cause.** A host judged what was due, and told handlers the time, by its own wall clock alone.

**The fix.** Every answer to a lease beat now carries the peer's wall clock. A node keeps bounds on the clocks of the last six other machines that
answered, against its own monotonic clock, and takes the median of those and its own (`internal/membership/clocks.go`). Timers fire by that time,
and `Turn.Now` and a turn's `time_ms` are that time, so a delay that is set on a wrong clock is right too.

- A step of the node's own clock is overruled in the same instant, since the bounds do not move with it.
- A peer that has died keeps its vote, and a machine has one vote however many nodes it runs.
- Where the node's own clock lies within a peer's bounds, that peer votes for it. So with sound clocks nothing changes.

**What is left.** With two votes, as on two machines or after both have restarted while the third is down, nobody can tell which clock is right. Timers then wait
for the earlier, and so may be late but not early; other turns get the node's own clock. An error smaller than the best round trip is not seen in a turn's time, though [timers allow for it](../calls/bug-slow-answer-hides-clock-error.md).
A clock that was wrong when its machine died keeps that vote until the machine is back or removed.

**Tests.** `TestBugClockAheadFiresEarly`, and `clocks_test.go` in `internal/membership`. `make sabotage` breaks it.

**Cost.** Nine bytes in each answer to a beat. A turn reads the monotonic clock twice more and sorts up to seven numbers; that is not measured by itself.

**Rejected.** Giving up the shards when the clock is off: between the step and the hand-over the timers would still fire. Passing on the agreed time in place
of each machine's own: it would help a node with two votes, but an error could then go round for ever with no clock behind it.

**Attacked.** An independent reviewer ran 60 cases: 3, 4 and 12 nodes; a clock a day ahead or behind, 30 years behind or 250 ahead; after a step, a restart or a restart of all, and beside a dead node.
One kind [went wrong](bug-wrong-clock-beside-dead-node.md), and is fixed. The test fails with the fix undone.
