# What an idle node costs

At 300 nodes an idle one may take 2% of a core and 100 MiB. On virtual machines it took 3.6%, and 170 MiB after a restart.

## The processor: waking, not work

In a profile of idle nodes, 57% was Go's scheduler and its monitor thread, going to sleep and waking. A node switched threads over 500 times a second.
What woke it, counted from the code's periods:

| Cause | Times a second |
| --- | --- |
| Timers: Raft's tick, the transport's watchdog, memberlist's gossip | 10 each |
| Timers: probes, the lease, the supervisor | 4 each |
| Timers: seeking, the table | 3, 1 |
| Packets: Raft's beats and their answers, with six peers | 24 |
| Packets: the lease, and probes | 12, 8 |

The packets are how a failure is noticed, so we took it that fewer would mean a slower failover. The timers only had different phases. They now count from one origin,
the moment when memberlist starts its own (`env.Pulse`), and 46 instants a second became 12. No period changed.

| Share of a core, one machine | Before | After |
| --- | --- | --- |
| 100 nodes, two runs | 1.51, 1.59% | 1.24, 1.12% |
| `drill idle --nodes 100 --insecure` | 1.35% | 1.09% |
| 200 nodes; and after a cold start | 1.49, 1.61% | 1.17, 1.22% |
| Thread switches a second, in those without the drill | 539 to 588 | 296 to 318 |

We aimed at under 1%, and **missed**. Sixty nodes with keys, which have 16 peers each, took 1.62%. On virtual machines we expected a quarter less, and
did not get it: 300 nodes took 3.4% where they had taken 3.6%, and 1,000 took 3.3% for 3.7%. The machines were of another size, and we had not profiled there.
Failover is as it was: 3.2 s for a pause of 3 s, before and after; with keys, 2.3 s for a long pause, and 4.0 s for a minority to stop.

### On the virtual machines

Then we did profile there: nine nodes on three machines of three cores, with six peers each and `GOMAXPROCS=2`. They took 2.5%. Of that, 34% was Go's scheduler and
29% its monitor thread, which woke 245 times a second. `strace`, on our own machine, showed the rest. Four things came of it, and no period or time-out of a failover changed.

- **Any system call wakes the monitor**, which then looks every 20 µs. A socket's calls never block, so small ones are now made without telling Go (`env/quiet_linux.go`).
- **Any goroutine that wakes rouses a second thread**, if there is a processor for it. So a node at rest has one (`node/doze.go`). The others are back within 100 ms of work.
- **Half of Raft's packets were answers that nobody waited for.** In a quiet group they now ride on the follower's own beats (`replication/lull.go`).
  We had also missed the transport's pings between beats: a node wrote 34 times a second, not 24. It is now 13.
- **Pebble has a ticker of its own**, ten times a second and out of step with ours. Its compactions are now scheduled by events (`disk/scheduler.go`).

| Share of a core on the virtual machines, one run each | Mean | By machine |
| --- | --- | --- |
| As it was | 2.52% | 2.8, 2.7, 2.1 |
| Quiet sockets | 2.27% | 2.3, 2.4, 2.1 |
| One processor | 2.06% | 1.8, 2.6, 1.8 |
| Both | 1.57% | 1.6, 1.6, 1.5 |
| Both, and half as many beats, only to price them | 1.31% | 1.1, 1.6, 1.2 |

Scaled to the 3.4% of 300 nodes, the first two would leave 2.1%, which is why we built the others. With all four, and a [timer slack](58-what-a-send-waits-for.md) of 1 ms on both sides,
40 nodes on five virtual machines went from **2.49% to 1.21%** (one run each). After load they took 1.34%, and at most 58 MiB. 300 were not measured there again. On one busy machine, with nine nodes, in alternating runs:

| | Share of a core | Thread switches a second | Share, with the nodes started out of step |
| --- | --- | --- | --- |
| None of the four | 1.57, 1.39, 1.43% | 433 | |
| **All** | 0.66, 0.62, 0.64% | 79 | 0.68, 0.71, 0.93% |
| All but quiet sockets | 0.99, 0.89, 0.91% | 212 | |
| All but one processor | 0.73, 0.78, 0.80% | 138 | |
| All but late answers | 0.62, 0.75, 0.71% | 85 | 0.77, 0.98, 1.00% |
| All but our scheduler | 0.70, 0.71, 0.67% | 94 | 0.76, 0.73, 0.99% |

The scheduler earns least, about 7%, and is the first to go if virtual machines leave room. 150 nodes took 0.68%. `drill idle pause --nodes 60`, with keys, went
from 1.4% to 0.9%, and its longest wait from 2.6 s to 2.9 s (one run each, on three cores, where both missed the bystanders' p99 at 100 ms).
When one of three resting nodes was paused, the longest wait was 1.4 to 1.5 s, as before (one of the three earlier runs had no wait, and we did not find out why).
At 3,000 events a second, p99 was 29 to 66 ms in eight runs, and 29 to 60 ms in eight without quiet sockets; the medians were 39 and 32 ms, which so few runs cannot tell apart.

Late answers had a flaw that a test then showed. When two nodes beat at about the same time, one heartbeat comes just before the follower's beat and the next just after,
and a whole second passed without an answer. A fresh answer is now given twice. They also have a price: an idle connection is dropped and dialled again if its round trip suddenly
grows by about 0.7 s, where it took 0.8 s. We did not stop the beats altogether, for [the old reasons](03-replicas-and-elections.md), nor merge the lease's packets with the probes.

## Memory: not what we thought

We had blamed replayed logs and connections. But a restarted node had 73 MiB after a second, and *grew* to 153 MiB in the next 40, with no request.
The comparing of replicas reads 4 MiB at a time, which fills the store's cache, and the replay had left the collector a target of 257 MiB. So:

- A long log is replayed by a store that is then closed, since Pebble's write buffers grow and never shrink.
- After 10 s with at most 50 requests and syncs a node rests (`internal/node/rest.go`). It keeps 4 MiB of cache, returns its garbage to the system, and begins a comparison
  six times more seldom: those took 0.55% of a core. Work brings the cache back within 100 ms.
- After two minutes of rest it drops its idle actors, and the replicas' tips.

Three nodes with `--memory 1GiB`, each holding all of 400,000 actors. Mean resident MiB:

| | At the end of the load | 20 s later | 145 s later | 20 s after a restart | 40 s after |
| --- | --- | --- | --- | --- | --- |
| Before | 662 | 663 | not measured | 98 | 153 |
| After | 587 | 253 | 125 | 37 | 37 |

300 nodes with 40M actors, within a minute of a restart, had 47 MiB on average and at most 55. It had been 170 and 248.

Waiting timers cost little either. One node with a million, killed and started again, served after 0.3 s and had 36 MiB half a minute later. Empty, it took 0.05 s and 27 MiB.

After load that was still over 100 MiB, because Pebble keeps its write buffers at the size that they reached. Now that they are
[exchanged for untouched ones](59-keeping-to-the-memory-budget.md#giving-back-the-write-buffers), a node has 51 to 56 MiB after 145 s. A node that is never
quiet keeps its caches, up to its budget. Returning garbage only when there is much of it gave 1.08% against 1.12%, which is noise, so we left it out.

## Peers in unequal zones

Each replica peer costs four packets a second. Zones of 170 and 130 gave a node up to 20, not 6: some nodes were in one set of replicas more than others, and the
planner evened that out by moving single replicas to strangers. Founding now passes whole shards between the sets first, and the most is 8.
A cluster that is grown from 3 nodes to 300 ended with up to 34, and [now has about 10 on average](23-growth.md#fewer-peers-and-fewer-copies).
