# Where an event's processor time goes, and the process's defaults

**Problem.** At 267 events a second a node, an event cost 1,215 µs, where a busy node needs under 200. The target is 600, with no setting left to the operator.
All runs here and in [129](129-group-commit-across-shards.md) and [130](130-hand-offs-that-cost-nothing.md) had TLS, fresh data and no wrong answer. They are in [hand-offs.jsonl](../../bench/results/hand-offs.jsonl).

## The account

Three nodes with a core each, at `d9f558c`, with a timer slack of 1 ms, on a busy machine. An event made 4.5 packets between nodes, 2.2 fsyncs, 12 reads, 8 writes and 20 context switches.
By `perf`, over leader and followers together:

| Goroutine or thread | Share | Mostly |
| --- | --- | --- |
| The log's flusher | 21% | `fdatasync` and `write` |
| Connections between nodes: readers, writers | 11%, 10% | The kernel's TCP, and Raft's step |
| Go's scheduler; its monitor thread | 11%; 6% | `epoll_pwait`, `futex`, `nanosleep` |
| The client's connection | 12% | `net/http`, TLS, TCP |
| Appliers, on three replicas | 11% | Inserting into the memtable |
| The turn | 8% | The handler is a third of it |
| The log's writer and acknowledger | 7% | |
| The collector | 1% | |
| Ticks, gossip and the lease | under 1% | |

In a later profile the admission queue was under 1% too: at this load a task passes it without a round. So what a node burns regardless of load is not the problem, and no function of ours is.
**The floor itself, a bare majority fsync, takes 500 to 625 µs a commit** on one-core virtual machines. A design with three fsyncs and four packets for each event therefore cannot reach 600. Only sharing them can, which is [129](129-group-commit-across-shards.md).

## Timer slack

Whenever an idle Go process has something to do its monitor thread wakes too, and then looks every 20 µs. A timer slack of 1 ms slows it down. [58](58-what-a-send-waits-for.md) left that to the operator, believing that a process
cannot set it for that thread. **That was wrong**: `syscall.AllThreadsSyscall` reaches the monitor too, in a program without cgo.

| CPU an event, µs; p99, ms | The kernel's 50 µs | 200 µs | 1 ms |
| --- | --- | --- | --- |
| Three one-core machines, 800/s, four sets | 1,253-1,341 | | **945-1,035** |
| Three eight-core machines, 800/s by plain HTTP, one run | 2,437; 22 | 2,213; 18 | 1,999; 29 |
| The same at 40,000/s by the Go client, two runs | 184-196; **31, 36** | 176; 68, 69 | 165-166; 74, 159 |
| Three nodes on a quiet 32-core machine, 80,000/s, three runs | 193-217; **19, 22, 29** | | 176-190; 26, 29, 36 |

It saves a quarter on one core, and something everywhere. We first turned it on for all, and only then saw the last two rows. (In the third, the hypervisor stole more in the slower runs, so trust the fourth.)
Our reading of Go's scheduler: a thread that looks for work sleeps for 3 µs before it steals a goroutine that was just woken, and no other thread is started meanwhile. With slack that sleep can last a millisecond, and a burst spreads slowly over many cores.

**So `serve` sets the slack on fewer than eight cores, and leaves it alone from eight up.** We measured one core and eight, and nothing between. Slack for the monitor alone might be best of both, but takes a privilege.

### The price on a large machine

The code as it then stood, with the log of our own (`2118744`), on the quiet 32-core machine, three runs each in turn. The floor had a p99 of 2.2 ms, and took 1,075 to 1,088 µs.

| CPU an event, µs; p99, ms | 12 nodes, 3,200/s by plain HTTP | 3 nodes, 80,000/s on a fresh store, for 6 s |
| --- | --- | --- |
| **Default settings** | **2,689-2,850; 4.9-5.4** | **205-224; 21, 29, 41** |
| A slack of 200 µs | 2,458-2,578; 4.9-5.5 | 202-207; 23, 25, 28 |
| A slack of 1 ms | 2,127-2,276; 5.0-5.8 | |
| No [batching](129-group-commit-across-shards.md) | | 208-217; 22, 22, 29 |
| Two entries under way on a busy shard, and not one | | 220-231; 21, 21, 24 |

**Twelve nodes miss twice the floor**, with 2.6 times its CPU and 2.4 times its p99. They make 7.1 packets an event where the floor makes 4, since most sends are forwarded, and they also serve the client. A slack of 1 ms would bring the CPU to 2.1 times,
but a node cannot know as it starts whether it will have the machine to itself. `d9f558c`, in the sitting below, took less CPU (2,290 to 2,396 µs) and had twice the p99 (10.1 to 10.7 ms), because it worked in rounds.

A slack of 200 µs did no harm here, but seemed to on the eight-core machines, so it is not in. Two entries under way took 1 ms off the median for 7% more CPU. We did not measure that at saturation, and it is not in either.

## Defaults that we left alone

On the quiet 32-core machine, at `3777dbb`, with the slack at 1 ms, three runs each. The floor there had a p99 of 2.1 to 2.3 ms, and took 980 to 1,101 µs.

| CPU an event, µs; p99, ms | 12 nodes, 3,200/s by plain HTTP | 3 nodes, 80,000/s |
| --- | --- | --- |
| `GOMAXPROCS` 32 | 2,002-2,096; 4.3-4.6 | 176-190; 26-36 |
| 8 | 2,024-2,065; 4.4-4.7 | 174-176; 26-28 |
| 2 | 1,809-1,922; 4.3-5.0 | |
| `GOGC=400` (on the left, with `GOMAXPROCS` 8) | 1,932-2,041; 4.1-4.5 | 179-213; 25, 26, 167 |

- **We had blamed the 32 processors that spin.** But Go wakes one thread at a time however many it has, so 8 cost what 32 do. Two save 8%, and would cripple a node that has the machine to itself. There is no cap.
- **We had expected the collector to be the tail on one core.** With `GOGC=400` it ran a quarter as often, and p99 was 14, 18 and 22 ms against 10 to 21.
- **The Go client's batches now take the [express lane](09-past-net-http.md)**, as single sends do. A lightly loaded client sends batches of one. That saved 3% in one sitting and 9% in another.
