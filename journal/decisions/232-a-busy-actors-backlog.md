# The Go client sends a busy actor's backlog in proportion

## The problem

Lines took turns, one message each once thousands waited. So an actor with 4% of the messages got one through for each pass, and waited 19 s where others waited 0.3.

## Options

| Option | Why not |
| --- | --- |
| At its turn a line sends all that it has | The last in turn waits for every other line's whole backlog. |
| Oldest message first | A newcomer waits for all of another actor's flood. |
| Both: beside each turn, the line with the oldest message may send as much again, if that is older than the turn's | Chosen. |

Only the last was built. Lines with more than one message are also in a heap (`client/arrears.go`). They keep their place in turn, so a stale entry is simply dropped, and breakers and moves need not know of the heap.
A newcomer's wait is at most doubled.

With a standing backlog in virtual time, and a tenth of the messages for one actor, that actor's median wait was 11.3 s beside the others' 3.3. The test now holds it to a quarter more than theirs. The story that found it, on real processes, held in its one run.

## One hot actor

We expected the line's window of 1,024 to bound it. It does not: with 4,096 the rate was 28,000 and 31,000 a second, against 31,000 and 32,000, on four busy cores; at a quieter moment it was 47,500 with 1,024.
The actor's lane took 15 µs a turn, of which 6 went on looking up a random id. So the aim of 100,000 was missed, and the window stays.

## The client's own cost

`Client` was one type with all the state. `room`, `backlog` and `requester` now own theirs; routes, breakers and dispatch are still its methods.
The backlog finds repeats by a 64-bit hash and keeps its lines in a slice, where it had two more large maps. A batch is sorted as packed numbers, and reads the clock once.

Against a cluster that costs nothing (`BenchmarkGo`), a message took 3.3 µs of CPU, collector included. Beside three saturated nodes on the same four cores, taking, sending and settling it took about 6 µs, less the collector, against 7.3 before; most of that is cache misses.
The whole load took 14 µs an event, against 17. A quarter of that is the 2% of events that are reads, through `net/http`.

One goroutine needed 6 µs to make and offer an event there, so the benchmark now has one for each 100,000 a second, or when saturating one for each eight cores. A lock by shipment keeps the ledger's order and the client's the same.

**We have not shown that the load can offer 300,000 a second.** These changes were timed together against their parent on 32 cores, on a machine whose processors waited some 200 s in each run of 24.
The rate was 58,000, 54,000 and 48,000 against 39,000, 67,000 and 53,000, and one hot actor's was 23,000 to 25,000 against 23,000 to 28,000. That shows no gain. Repeat it on a quiet machine.
