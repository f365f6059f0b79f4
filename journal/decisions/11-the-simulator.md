# The simulator, and making it repeat

## The problem

Real processes give a few faults a minute, and a failure that will not come again. We wanted the production
node, unchanged, under thousands of fault schedules, with each failure replayable. `testing/synctest` gives
virtual time. It does not give a repeatable scheduler, and it has a catch: time stands still while any goroutine
waits for a `sync.Mutex`. Pebble holds one while it closes a log, so a disk that takes time could hang the test.

## Options

Each row ran its seeds twice and compared the results byte for byte.

| Runtime | Seeds that repeated |
| --- | --- |
| Go's own, on one thread, with network, disk and node randomness seeded | 0 of 20; every pair differed at the first request |
| Also seeded: map order, `select`, timer ties, run queue. No preemption, no collector | 78 of 149 |
| Also seeded: the runtime's internal caches | 22 of 40 |
| Also: pointers hashed by order of first use, not by address | 80 of 80, and later 307 of 307 |

The last culprit was maps keyed by pointers, such as the HTTP server's set of connections. I first blamed
the interface caches, which allocate at random, and seeding them changed nothing. Printing the heap's state
at the start of a run showed the cause: three to five threads had started by then, so every later address differed.

So `make sim` compiles the test with `-overlay`, against copies of a few runtime files with about a dozen
edits (`test/sim/sweep/runtime.go`). The installed Go is not touched, and no product is built that way.
Having paid for an overlay, two more edits were cheap. Waiting for a mutex counts as idle, so syncs take time and
can stall. And a gate holds all goroutines of one node, so a pause stops its timers too, as SIGSTOP does.

The other way to exact replay is to write the whole system as one state machine without goroutines. That rules
out memberlist, Pebble and net/http, and two of the bugs found lay in how we use the disk under Pebble.

## What a run is

A seed draws 1 to 9 nodes, a network, a disk speed, clock skew, a log budget, and three rounds of faults from a
random half of the catalogue. A round is one fault that may last 20 s, during which actors must resume, or a
storm of overlapping ones, after which they must. A quarter of the runs have the lease off, and a fifth have gossip lie.
A run is about 1,350 messages and costs 1.4 s of CPU, so 10,000 take four core-hours.
Seeds 1 to 7,000 found six bugs, none of them a wrong answer; `test/sim/testdata/failed.txt` keeps their seeds.

## Can it fail?

Fifty seeds each, with one safeguard removed:

| Removed | Runs that failed |
| --- | --- |
| The log's sync | 44 |
| Waiting for the sync before acknowledging | 6 |
| The read barrier | 2 |
| The check for an old disk | 0 |
| The lease | 0 |

Fifty random runs are not enough for the last two. A three-node minority cannot commit with or without a lease, and
Raft's own checks may catch an old disk first; I did not confirm that these are the reasons. `make sabotage` aims at each safeguard.

The first of those experiments appears to have stalled the whole machine for three minutes: some runs spun, with no
collector. A run is now stopped at 3 GiB.

## Limits

- A seed repeats on one commit and one Go release. Any change to the code sends it down another path through the
  same scenario, so a kept seed is a weak regression test, and a bug deserves a directed test as well.
- Goroutines switch only where they block. Data races are for `go test -race` to find.
- Under plain `go test` the same scenarios run on Go's own runtime, where syncs are instant and a pause is only silence.
- A paused node's `time.AfterFunc` callbacks still run.
- Files are not corrupted here, and no operator drains or recovers anything. Tests on real processes do that.
- The edits are matched by text. A new Go release may need them updated, and the build says which. Go allows no
  overlay on a toolchain that it downloaded into its module cache.
