# A collection that no test can see

**The problem.** Two failures of `test/sim` in CI did not repeat in another clone of the same commit, on the same seed.
The guess was that something depends on the clone: its path, `-trimpath` or the environment.

**The cause** was the collector. Two runs of one program in one folder differed too. A seeded test ran without a collector only up to 1.5 GiB.
One scenario of the simulator allocates 1.2 to 1.5 GiB in `make test`, and a test plays six to twelve of them.
A collection stops goroutines at moments that depend on real time, empties the pools, and gives old addresses to new objects,
which changes the order of maps that are keyed by pointers. So all but a test's first scenario went their own way each time.

**Options.**

| Option | Result |
| --- | --- |
| A process for each subtest | Not built. One scenario can pass the limit alone. |
| The simulator's thrifty copy of Pebble, for all tests | Not built. It only puts the first collection off. |
| Collect after a fixed number of bytes | Not built. Paths and the environment change how much is allocated. |
| Make a collection invisible, whenever it comes | Chosen. |

`collectUnseen` takes the scheduler's queues away, runs a whole collection and its finalizers, and puts the queues back.
Pools are left alone, the background scavenger never wakes, and the numbers of freed pointers are forgotten.

**Measured.** `TestArchivesUnderFaults` and `TestPaymentsAreHeldAndPacedUnderFaults` were run with limits of 600 and 1,536 MiB, and environments of different sizes.
The first then had 55 collections or 16, and the second 23 or 7. All 14 scenarios ended with the same state of the runtime's random generator either way.
`TestCollectionsChangeNoCourse` does the like in a second. On the runtime as it was, it sees four courses in four runs.

**The sweep** stops a run at 3 GiB, which is how it finds one that spins, and that stays. With `-collect` it plays such a run to its end.
For seed 9000449 the trace without it is, byte for byte, the beginning of the trace with it.

**What may still vary.** A test that calls `runtime.GC` itself gets an ordinary collection. A map whose keys are structs with pointers in them is ordered by their addresses.
