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

The packets are how a failure is noticed, so fewer would mean a slower failover. The timers only had different phases. They now count from one origin,
the moment when memberlist starts its own (`env.Pulse`), and 46 instants a second became 12. No period changed.

| Share of a core, one machine | Before | After |
| --- | --- | --- |
| 100 nodes, two runs | 1.51, 1.59% | 1.24, 1.12% |
| `drill idle --nodes 100 --insecure` | 1.35% | 1.09% |
| 200 nodes; and after a cold start | 1.49, 1.61% | 1.17, 1.22% |
| Thread switches a second, in those without the drill | 539 to 588 | 296 to 318 |

We aimed at under 1%, and **missed**. Sixty nodes with keys, which have 16 peers each, took 1.62%. On virtual machines we expected a quarter less, and
did not get it: 300 nodes took 3.4% where they had taken 3.6%, and 1,000 took 3.3% for 3.7%. The machines were of another size, and we did not profile there.
Failover is as it was: 3.2 s for a pause of 3 s, before and after; with keys, 2.3 s for a long pause, and 4.0 s for a minority to stop.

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

After load a node is **still over 100 MiB**. Pebble keeps its write buffers at the size that they reached, and has no call to shrink them. A node that is never
quiet keeps its caches, up to its budget. Returning garbage only when there is much of it gave 1.08% against 1.12%, which is noise, so we left it out.

## Peers in unequal zones

Each replica peer costs four packets a second. Zones of 170 and 130 gave a node up to 20, not 6: some nodes were in one set of replicas more than others, and the
planner evened that out by moving single replicas to strangers. Founding now passes whole shards between the sets first, and the most is 8.
A cluster that is grown from 3 nodes to 300 ended with up to 34, and [now has about 10 on average](23-growth.md#fewer-peers-and-fewer-copies).
