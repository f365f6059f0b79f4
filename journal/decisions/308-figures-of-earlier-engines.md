# Figures of earlier engines

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). It has no code.

The manual used to keep these runs, and a reader could not tell them from the release's. It now has [only the release's](../../docs/performance.md).
They are moved here as they were written, so "latest" and "now" are of their own time, and **none is of the present engine.** First come 300 and 1,000 nodes, and then [one machine](#on-one-machine).

## The latest sitting

Commit `5fcb4a2`, from before cluster version 3 and [all the fixes since](151-what-the-fixes-cost.md), with TLS and no setting but `--memory 1GiB`: 300 nodes on 60 five-core virtual machines, 40 million actors stored and 2 million active.
Each row is one run of a minute, and no answer was wrong. *The floor* is a bare majority fsync on the same machines, a minute apart. The raw results are in [full-size.jsonl](../../bench/results/full-size.jsonl).

| 80,000 operations a second | p50, ms | p99, ms | Times the floor's p99 | CPU an event, µs | Target |
| --- | --- | --- | --- | --- | --- |
| By the Go client | 5.3 | 16.6 | **3.4** | **1,224** | 25 ms, met. 2.5 times and 600 µs, **missed** |
| The same at `d9d029f` ¹ | 8.4 | 20.9 | 5.7 | 1,369 | |
| By plain HTTP to random nodes, half of them reads | 6.9 | 23.9 | **5.1** | 2,269, with its read | 4 times, **missed** |
| The same at `d9d029f` ¹ | 10.7 | 41.5 | 11.2 | 2,531 | |
| By the Go client, on six nodes of eight cores; two runs | 11.1, 10.4 | **41.5, 38.7** | 7.6, 6.7 | 303, 288 | 25 ms, **missed** |

1. On the same machines, minutes later, for 40 s and with nothing stored beforehand.

**These machines were unusually quiet**, with under 1% of their time stolen, and the old code met 25 ms on them too. An hour earlier, 60 nodes on machines that lost 10% had a p99 of 39 ms, 5.8 times their floor.
Saturated by Go clients, the 300 nodes took 362,000 events a second. [The journal](149-at-full-size-again.md) says where the time goes.

### Heals under overload

The same commit and machines, with nothing stored beforehand. The cluster is cut into 170 and 130 nodes, which strands 42% of its shards. The slow machines are the three that share most shards, kept to two of their five cores.
Each row is one run, and no answer was wrong. The figures of `9566acb` are in brackets.

| Seconds after the heal (15 allowed) | Every shard served | Backlog answered | Last fee charged | The larger side's p99 before the cut and in it, ms |
| --- | --- | --- | --- | --- |
| A split of 24 s, under plain HTTP to random nodes | 7.1 (12) | 13 (16) | 13 (15) | 15, 30 |
| The same, with slow machines | 8.0 (22) | 12 (33) | 11 (33) | 12, 25 |
| Five minutes, with slow machines, under Go clients | 13.8 (23) | 21 (39) | 21 (39) | 17, **70** |

After the long cut the clients had 3.4 million events waiting, and had shed 6.2 million without sending them. The cluster answered 229,000 to 251,000 a second, **63 to 69% of its saturation where we aim at 80**.
That backlog has no limit of 15 s, but a fee in it waits as long as the rest. In the short splits 0.2 to 0.3% of the attempts were answered over 100 ms after their `Keelhaul-Timeout-Ms`; the load's own machines were busy then, and we cannot say whose delay it was.

Not all of the gain is in how a heal is handled. The machines were quieter, and three machines now [share at most 27 shards](134-three-machines-with-the-same-shards.md), where they shared 178.

### The drills

At `9946fe3`, which is cluster version 5, 300 processes on one quiet machine [met every limit](171-the-drills-on-300-processes-at-version-5.md) in a pause, a storm, two splits, joining, draining and rolling restarts, once each and under a light load.
No displaced actor waited for over 3.8 s, and every shard served within 4.8 s of a heal. But `split-long --nodes 32 --load 8500`, on cores that other work had overloaded, took **37.9 s** after its heal. No answer was wrong.

At `0db6c63`, as 300 processes on one machine, the storm, two splits, joining, draining, rolling restarts, growth and a hot shard met every limit. A paused host's actors waited up to **5.2 s, where we aim at 5**; 3 to 4 s is usual ([why](150-a-paused-host-and-its-retries.md)).

**On too few cores the promise of 15 s is broken.** At `5588e3a`, 300 processes on 24 cores were saturated by `--load 6000` before any fault. In a split of 100 s the larger side had all served only after **85 s**, and every shard **26 s** after the heal. No answer was wrong.
`4401034` took 14.6 and **25 s**. Such runs vary severalfold, but side by side the newer code was the slower when overwhelmed, and no slower otherwise ([the runs](159-splits-on-saturated-cores.md)). The Go client has since been made to open far fewer connections under overload. That helped with 16 nodes, and was not run with 300 under such a load. It is still an [open bug](../bugs/clients/bug-overload-outlasts-heal.md).

## Earlier sittings

**The rest of this page is from earlier code, without TLS.** 300 nodes held 80,000 events a second over 40 million actors for ten minutes, with a p99 of 31 ms. No answer was wrong, then or in any fault below.
The bystanders' 50 ms was missed in the storms and splits. With all nodes on one machine, [a heal can miss its 15 s when there are too few cores](#heals-on-a-full-machine). [Every target](#every-target) of that time is listed below.

There were three sittings. The third, with the latest code of the three, had time only for the target load, a pause and the long cut.
**The storms, the short splits and the 1,000 nodes are from the second.** The machines vary, so a gain may be partly theirs. [figures.jsonl](../scale/figures.jsonl) has runs from them.

## The machines

| | Third, `73c0c03` | Second, `09667a5` | First |
| --- | --- | --- | --- |
| Virtual machines for the nodes, in three zones | 60 of five cores, five nodes each | the same | 150 of two cores, two nodes each |
| Those that made the load | 16 of four cores | the same | 20 |
| `GOMAXPROCS` (always `--memory 1GiB`, `--insecure`) | 2, and a timer slack of 1 ms | 2; with 1,000 nodes, 1 | 1 |
| A sync, mean | 0.8 ms | 1.6 ms, queueing included | 1.0 ms, likewise |
| A round trip | 2.4 ms at best | 1.2 ms at best | about 2.4 ms |
| Busy under the target load, stolen time included | 60% (median), at most 73% | 61%, at most 79% | 96% |
| Stolen: wanted by the machine, and withheld by its hypervisor | 6%, and 0.5 to 20% by machine | 11%, and 3 to 32% | |

In the third the nodes took 31 of those points, or 1,180 µs an event. The network is a tunnel that runs on the same cores, and machines differ in speed by up to
a factor of two. The load's machines were 52% busy. Clocks were compared every minute, and were at most 8 ms from the first machine's.

## The target load

40M shipments are stored (that took about a minute) and 2M are active. Keys are uneven, the busiest getting 200 events a second, and 1% of events go to a cold actor.

| | Target | Third | | Second | First |
| --- | --- | --- | --- | --- | --- |
| Rate, for 10 minutes | 80,000/s | 80,000/s | met | 79,999/s | 79,999/s |
| Wrong, of 48.4M events and 2.02M actors' totals | 0 | 0 | met | 0 | 0 |
| p99 | 25 ms | 31 ms (median 8.4) | **missed** | 87 ms | 153 ms |
| p99.9 | 100 ms | 68 ms (longest 0.8 s) | met | 214 ms (2.5 s) | 354 ms (7.7 s) |
| Fee to charge, p99 | 100 ms | 29 ms | met | 69 ms | 109 ms |
| Timers late, p99 | 1 s | 5 ms | met | 8 ms | 10 ms |
| Memory of a node, peak | 1 GiB | 843 MiB | met | 867 MiB | 674 MiB |

![Latency through the ten minutes](../scale/target.svg)

**We put the miss down to stolen time.** The tail rose and fell with it, plainly in the [second sitting](../scale/target-second.svg) and loosely in the third:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Third: stolen, % | 6 | 6 | 4 | 5 | 4 | 4 | 6 | 7 | 7 | 8 |
| p99 of the median second, ms | 39 | 34 | 26 | 32 | 24 | 22 | 31 | 33 | 31 | 33 |
| Second: stolen, % | 8 | 5 | 3 | 4 | 8 | 13 | 16 | 17 | 17 | 16 |
| p99 of the median second, ms | 54 | 37 | 22 | 30 | 53 | 77 | 80 | 121 | 134 | 121 |

So much of the fall from 87 ms to 31 is the machines'. At 8% stolen it was 53 ms then and 33 now; at 4 to 5% there is little between them. That cores of their own would meet the
target is a guess, since we had none to try. Journal [55](55-the-tail.md) and [58](58-what-a-send-waits-for.md) have what was done about the tail.

## The three failures

These ran one after another under the same load, which checked 76M more events in the second sitting and 25M in the third, and found none wrong. Each scenario also records a history of its own.
All those passed the [checker](../../test/chaos/README.md#checks), which looks for forks, stale reads, and messages lost or applied twice. Rows are from the second sitting unless marked, and *before* means the first.

### Pauses and storms

*Displaced* actors lost their host, and the others are *bystanders*. The bystanders' p99 should stay under 50 ms. **It did only in the third sitting's pause.** In the second it was over that
before each fault began. No healthy node was taken for dead, during the rebuilding either.

| Scenario | Longest wait of the displaced (target 5 s) | Before | Bystanders' p99: up to the fault, first 10 s | Also |
| --- | --- | --- | --- | --- |
| `pause`, **third sitting** | 2.2 s | | 41, 43 ms | The woken host ran 1,555 turns that it could not save. It had its shards back with no wait over 127 ms. |
| `pause`: one node, 3 s | 2.6 s | 3.6 s | 96, 105 ms | The woken host ran 1,502 turns that it could not save. It had its shards back with no wait over 147 ms. |
| `pause-long`: 20 s | 3.2 s | 3.3 s | 96, 94 ms | 5 such turns; 403 ms. |
| `storm`: a node dies, and its 7,000 actors all get a message | 0.6 s | 0.8 s | 110, 120 ms | Replicas were rebuilt 9 s after the grace period of a minute. |
| `storm-slow-disks`: syncs of 13 ms | 0.8 s | 0.9 s | 185, 176 ms | Rebuilt 7 s after it. The earlier run was harder, with syncs of 31 ms. |
| `storm-timers`: and 1M timers in that second | 1.6 s | 2.2 s | 88, 252 ms | Of 7,152 read back, each fired once; the latest after 0.8 s. |
| `storm-zone`: 30 nodes, 210,000 actors | 2.5 s | 4.5 s | 53, 106 ms | 13.7 GiB were rebuilt in 20 s, and p99 over the whole run was 185 ms. The nodes' return cost a wait of 1.3 s. |

A woken host's appends are turned away by Raft, as of an old term, before the journal's own check of the token sees them.
The last two faults did slow the bystanders, two- to threefold. The first 10 s of the others cannot be told from the noise, though `storm` had 146 ms over its whole run.

![A pause of 20 s](../scale/pause-long.svg)
![Thirty nodes die, are rebuilt, and return](../scale/storm-zone.svg)

### Splits

The cluster is cut into 170 and 130 nodes for 25 s. A shard is *stranded* if most of its replicas are on the smaller side: it must wait for the heal.
Earlier figures are in brackets.

| Scenario | Stranded | Smaller side's last answer (5 s) | All others served (15 s) | All served after the heal (15 s) | Larger side's p99: up to the cut, during it (50 ms) |
| --- | --- | --- | --- | --- | --- |
| `split` | 49% | 4.4 s | 7.1 s (6.7) | 4.4 s (8.3) | 161, **82 ms** (1.1 s) |
| `split-directory`: the directory on the smaller side | 38% | 4.5 s | 7.9 s (11.4) | 5.5 s (8.1) | 67, **110 ms** (1.0 s) |
| `split-long`: 5 minutes, **third sitting** | 42% | 3.9 s | 6.3 s | 7.2 s | 36, **159 ms** |
| `split-long` | 38% | 4.0 s | 7.0 s (7.4) | **17.4 s** (30) | 62, **192 ms** (3.3 s) |
| `split-zones`: two zones, 200,000 actors | 0% | 0.02 s | 6.3 s (6.5) | 0.03 s (0.1) | 112, **129 ms** (88) |
| `split` on 1,000 nodes (564/436), at 20,000/s | 40% | 4.4 s | 9.3 s (7.9) | 5.1 s (10.8) | 54, 46 ms (45) |

The smaller side never committed after 5 s, and no node of the larger side lost its lease. "All others served" is tried on every shard from 5 s on, so it cannot be less.
"During" begins 10 s into the cut. A random cut strands 40% on average; these follow whole machines, and vary around that.

![The split](../scale/split.svg)

**After the long cut** the clients had some 3.4M events queued for the stranded shards, and had shed 6.6M more without sending them. The cluster answered up to 716,000 a second,
and **all of that backlog within 11 s**. In the [second sitting](../scale/split-long-second.svg) that took 18 s, and broke the promise; [here](49-sharing-a-host-at-a-heal.md) is why.
The returning replicas then waited up to 45 s to catch up, as they [no longer do](106-the-follower-decides.md), and the cluster was whole again after 48 s.

![The long cut](../scale/split-long.svg)

**The larger side is still slower in a long cut.** The load's p99 in the median second was 51 ms, against some 30 before, and some seconds had several hundred. Most shards there then depend on their
one remaining follower, so a slow machine cannot be outvoted. And the clients hold millions of messages, which their collectors must go through. We did not separate these causes.

**Memory** peaked at 884 MiB in the third sitting's faults. In the second one node reached 1,035, most likely because [the collector's limit was wrong](59-keeping-to-the-memory-budget.md).

### Heals on a full machine

With every node and client on one machine, a heal finds no processor to spare. No answer was wrong in any of these runs. [Later code](#the-drills) took **26 s** on 24 cores, so do not count on the 12.8 s below.

| `sudo bin/keelhaul drill …` | Cores | All served after the heal (15 s), at `c5a8331` | Before that, at `8d8564f` | Still earlier |
| --- | --- | --- | --- | --- |
| `split-directory --hold 5m --load 6000`: 300 nodes, with keys | 32 | 14.9, 12.4, 10.9 s | **15.9, 16.0, 16.7 s** | 13 to 14 s on another machine; at first **26 s** |
| | 24 | **18.2 s**, a few changes earlier | | **44 s** on 16 cores |
| The same with `--hold 140s` | 24 | 12.8 s | **21.5, 16.9, 25.6 s**, profiled | **21.8 s** |
| `split-long --nodes 100 --load 26700 --rate 340 --hold 140s --insecure` | 24 | **15.1**, 10.7, 13.8 s | 11.1, 11.8 s | **20.0, 19.7, 16.3 s** |
| On another machine, whose host withheld 2 to 7% of its time | 32 | | | **19.1, 16.3, 15.2 s** (`6b7ab80`) |

Three things were mended in turn: [clients that opened ever more connections](64-a-heal-with-no-time-to-spare.md), [hosts that refused a small backlog as readily as a large one](68-a-refusal-is-dear.md),
and [nodes that searched for hosts too soon](69-a-heal-that-fed-on-itself.md). Those entries have the other runs.

![The heal of 300 nodes, at first](../scale/split-directory-long-before.svg)
![The same now: the middle run of three](../scale/split-directory-long.svg)

**A machine that is starved enough still misses.** The 300 nodes need a tenth of a core each. The 100 have a whole node's load on a quarter of a core, and their clients come back with over a million messages,
all of which take 19 to 28 s. The times above are those of a client with a smaller backlog. **The last change may have cost that client some 2 s there**, though the runs vary by as much.
The larger side's p99 in that cut, 124 to 231 ms, misses its 50 as well. The one long cut with keys on separate machines is [above](#heals-under-overload).

## What a node costs

| Nodes | Where | Idle CPU | Memory: mean, most | Connections, mean | Gossip sent | Failover: kill, pause | Cold start |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | one machine, `73c0c03` | 0.8% | 28, 28 MiB | 17 | 1.6 kB/s | 0.1 s, 2.2 s | 1.1 s |
| 100 | the same | 0.9% | 27, 32 MiB | 15 | 4.3 kB/s | 0.3 s, 2.6 s | 2.5 s |
| 300 | the same | 1.4% | 32, 45 MiB | 16 | 36 kB/s | 0.2 s, 2.2 s | 4.3 s |
| 40 | five virtual machines, `73c0c03` | 1.2% | 27, 30 MiB | 30 | 1.8 kB/s | | |
| 40 | the same, three minutes after 2.4M events | 1.3% | 53, 58 MiB | 18 | 2.1 kB/s | | |
| 300 | second sitting, 40M actors, just restarted | **3.4%** | 47, 55 MiB | 71 | 4.2 kB/s | 0.6 s, 3.2 s (loaded) | 5.3 s |
| 300 | first | **3.6%** | **170, 248 MiB** | 608 | 4.3 kB/s | 0.8 s, 3.6 s (loaded) | 4.9 s, 6.8 s |
| 1,000 | second sitting, just founded | 3.3% | 40, 75 MiB | 15 | 46 kB/s | 0.3 s (loaded) | 6.5 s |
| 1,000 | first | 3.7% | 44, 106 MiB | 16 | 46 kB/s | 1.0 s (loaded) | **31 s** |

The first three rows begin 3 s after the founding, whose rumours were probably still spreading at 300; from 10 s on, `3e165e6` sent 9.4 kB/s there and took 0.9% of a core. Earlier code had sent 4.1, and we have not looked into that.
Failover is the longest wait of 7,000 actors, the client's own time-outs included. The directory's leader is connected to all others.

**Idle CPU hardly grows with the cluster.** It missed its 2% on virtual machines, and [has since been halved](57-what-an-idle-node-costs.md#on-the-virtual-machines): the 40 nodes took 2.5% with
the earlier code. 300 nodes were not measured there again. These figures are from before we [withdrew those targets](104-one-admission-queue.md#what-went), and deleted the tricks that met them. An idle node may now take 4% of a core and 200 MiB.

**1,000 nodes** ran on the same 60 machines, with nothing stored beforehand. They formed a cluster in 12 s, and took 20,000 events a second through a kill and the split above,
with none of 2.2M wrong. In the 10 s after the kill the bystanders' p99 was 53 ms, up from 49. Killed and started all together, they served every shard after 6.5 s.
That [had taken 31 s](56-starting-a-thousand-nodes.md).

In earlier runs, one node to a two-core machine, with uniform keys, held p99 at 25 ms up to 1,800 events a second on 3 machines, 3,600 on 6, 7,200 on 12 and 14,400 on 24.
That is 600 a node each time, and the next step, 900, failed each time. Runs took 10 s, and 24 machines also missed once at a lower rate (29 ms).

## Growing and shrinking

These are from one machine, with keys, at 500 timed sends a second beside the recorded workload. The first four rows are of `c5a8331`, and only the last has a load as well. No send failed or had to be repeated, and hosting ended within a shard of the mean.

| Scenario | | Longest wait (target 500 ms) |
| --- | --- | --- |
| `grow` | From 3 nodes and 8 shards to 300 and 2,048, in 50 s | 173 ms; **808 ms** with 48 nodes on three saturated cores |
| `join`, 300 nodes | One more node takes 37 replicas, where the mean is 41, and nothing is copied between the others | 44 ms |
| `drain`, 301 nodes | Drained, removed and stopped | 219 ms |
| `rolling`, 300 nodes | Ten restarts, not all 300 | 154 ms |
| `hot`, 300 nodes | A node with two busy actors [sheds](53-hot-shards.md) 13 of its 14 shards, and takes them back | 101 ms |
| `join drain rolling --nodes 32 --load 8500 --hold 30s`, three times | Each node has its share of the target load. Five to nine become hot and host fewer; the mean is that of the others | 191, 190 and 115 ms at worst |

These runs are from before the choice of a host by health, which has replaced the rule for hot nodes.
A grown cluster has [more replica peers](23-growth.md#fewer-peers-and-fewer-copies) than a founded one: about 10 to a node, not 6.

## Every target

| Target | |
| --- | --- |
| 80,000 events a second for 10 minutes, every answer right | met |
| p99 of 25 ms | **missed**: 31 ms |
| p99.9 of 100 ms | met: 68 ms |
| Fee to charge within 100 ms, timers within 1 s | met |
| At most 1 GiB a node | met: 884 MiB. The storms, where it may have been missed before, were repeated only on five nodes |
| Pause: late writes rejected, no fork, no stale read, no second stall | met |
| Storms: no wait over 5 s, no healthy node taken for dead | met |
| Storms: bystanders' p99 under 50 ms | **missed**: 106 to 252 ms in the second sitting. Met on one machine at a low rate, but for slow disks |
| Splits: no commit on both sides, the smaller stops in 5 s, the larger serves in 15 s | met |
| Splits: stranded actors slow nobody down | **missed**: p99 of 159 ms, and 82 to 192 in the second sitting |
| All serve within 15 s of the heal | met: at most 5.5 s after a cut of 25 s, and 7.2 s after 5 minutes. Met on one full machine too, but **missed** on [starved ones](#heals-on-a-full-machine), as it [still is](#the-drills) |
| Join, grow, drain and rolling restart, with no failed send and no stall over 500 ms; even hosting; hot shards | met, on one machine |
| An idle node of 300: 2% of a core | met on one machine, and by 40 nodes on virtual ones (1.2%). 300 there were last measured at **3.4%**, with earlier code |
| An idle node of 300: 100 MiB, however much is stored | met: 55 MiB after a restart; 58 MiB on 40 nodes, two minutes and more after load |
| A cold start of 300 within 30 s | met: 5.3 s, with 40M actors stored |
| 1,000 nodes: gossip under 100 kB/s; they form, take load, and survive a kill and a split | met |

## Repeating it

On one machine:

```sh
make build
sudo bin/keelhaul drill pause storm split    # 300 processes, 500 timed sends a second; about 5 minutes
sudo bin/keelhaul drill split-long --nodes 32 --load 8500    # each node with its share of the target load
sudo bin/keelhaul drill split-narrow split-starved --rate 100    # 30 and 12 nodes, under plain HTTP
bin/keelhaul drill join drain rolling grow
bin/keelhaul drill storm-slow-disks --nodes 60
```

Each scenario prints its figures beside their limits, exits 1 on a miss, and leaves a chart and a history in `out/drill`. Only the splits need root.
On 32 idle cores, with keys, the first command [met every limit](90-the-last-campaign.md). An earlier run on shared cores missed one: the larger side's p99 was 93 ms in the split.
That was without keys, as with `--insecure`; a drill now has them by default.

With `--load`, all the clients are in the drill's own process: at 300 nodes it has run out of 20,000 open files, and a heal then fails. On saturated cores it also makes its cut seconds later than it notes,
and may then [report a minority that worked too long](159-splits-on-saturated-cores.md#what-a-starved-drill-gets-wrong).

In `split-narrow`, three nodes that share shards can receive only about twice their usual packets; it needs `tc`, and is the smallest form of [an outage at full size](103-an-outage-of-questions.md).
In `split-starved` they share one core instead. Both have a fixed size, and want eight idle cores. `--hold 5m` makes the cut a long one.

`squeeze` keeps all nodes to a third of their cores for 20 s, under chains of `Keelhaul-After` by plain HTTP. The backlog must be gone 15 s after the cores are back. It needs four cores or more.

`storm-slow-disks` has `strace` add 30 ms to every sync. In three runs on ten cores, at `--rate 200 --crowd 2000 --hold 5s`, the longest wait was 0.7 s.
The bystanders' p99 **misses its 50 ms**: it was 59 to 60 ms before the fault and 61 to 72 ms after it. A send waits for the sync under way and then for its own, and
[for nothing else](58-what-a-send-waits-for.md), so on such disks it cannot be met.

On separate machines the faults are yours to make. This is what the earlier sittings ran, with `I` from 1 to 16 on the load's machines:

```sh
echo 1000000 > /proc/$$/timerslack_ns
GOMAXPROCS=2 parcelwise serve --name $NAME --data $DIR --listen $IP:$PORT --http 0.0.0.0:$HTTP \
    --advertise-url http://$IP:$HTTP --join $SEEDS --machine $MACHINE --zone $ZONE --memory 1GiB --insecure
keelhaul --url $URL init --nodes 300

keelhaul --url $URL bench preload --stored 40000000 --part $I/16
keelhaul --url $URL bench --part $I/16 --run hold --start $START --warmup 5s --duration 10m --rate 80000 \
    --keys 2000000 --touch --max-key-rate 200 --stored 40000000 --cold 1 --out part$I.json
keelhaul bench merge part*.json

keelhaul --url $URL drill plan split --seed 9    # says what to do, and to which nodes
keelhaul --url $URL drill observe split --victims $VICTIMS --at $WHEN --hold 25s --out split
```

The latest sitting left out the timer slack and `GOMAXPROCS`, and had `--keys` in place of `--insecure`. Every machine followed one timetable by its own clock. We paused and killed nodes with signals, cut the network by routing the other side's addresses into nothing,
and slowed the disks by capping each machine at 750 operations a second. [Benchmarking](../../bench/README.md#from-several-machines) explains the load's flags.
A [real loss of power](50-real-power-loss.md) was tested with `keelhaul chaos record`.

## On one machine

**Nothing from here on is of the present engine.** Unless a section says otherwise, it is of commit `736e9e57`, which is from before cluster version 3, on an otherwise idle 32-core virtual machine (AMD EPYC), with TLS, default settings and every commit synced.
A cell is the median and range of three runs. No check found a wrong answer. [final.jsonl](../../bench/results/final.jsonl) has every run, and [journal 147](147-the-final-figures.md) the profiles.

**Figures in floors use the old floor**, which counted the lateness of Go's timers as part of a commit. That made the floor too long, so latencies in floors flatter Keelhaul. `bench/floor` no longer counts it.

## The targets on one machine

All are missed. The *floor* is a bare majority fsync, run just before: its p99 was 2.0 to 2.2 ms, and a commit took 940 to 1,064 µs of CPU. `d9d029f` is from before the admission queue and the present store, and ran in turn.

| | Target | Result | `d9d029f` | `bench/compare.sh …` |
| --- | --- | --- | --- | --- |
| The whole load: p99 | 25 ms | **1,565 ms** (129-3,736), or 780 floors (62-1,760) | not run | `whole` |
| A store that compacts and expires: rate, of an empty one's | 80% | **69%** (61-69) | not run | `full` |
| 12 nodes at 3,200 a second by plain HTTP: p99, in floors | 2 | **2.4** (2.3-2.8), or 5.2 ms | 4.8 (4.7-5.0), or 10.5 ms | `light` |
| Their CPU an event, in floors | 2 | **2.8** (2.7-2.8), or 2,845 µs | 1.8 (1.7-2.1), or 1,886 µs | |

## Against Restate, and failover

Three nodes share 12 cores and the load has 8 others. These figures are of `09667a5`, from an empty store, and from before the admission queue.

| Events a second, saturated | Keelhaul | PostgreSQL | Restate |
| --- | --- | --- | --- |
| HTTP, uniform keys, 1,024 callers | 75,600 (71,600-76,000) | 15,200 (14,500-16,100) | 6,900 (5,160-7,250) |
| CPU an event, µs | 145 (144-150) | 667 (637-703) | 1,640 (1,550-2,070) |
| Go client, uniform keys | 116,800 (109,200-148,100) | | |
| HTTP, Zipf 0.99, 256 callers | 52,800 (52,000-53,300) | 6,410 (5,690-6,890) | 1,560 (1,380-1,730) |
| HTTP, one actor, 256 callers | 48,700 (47,700-52,100) | 617 (592-704) | 258 (229-284) |

| At 5,000 a second, Zipf, HTTP | Keelhaul | PostgreSQL | Restate | Bare majority sync |
| --- | --- | --- | --- | --- |
| p50, ms | 1.63 (1.49-1.63) | 2.50 (2.25-2.81) | held only 2,220 to 3,070 a second | 1.06 (0.99-1.08) |
| p99, ms | 3.95 (3.77-4.00) | 23 (12-256) | | 1.63 (1.51-1.86) |
| CPU an event, µs | 940 (869-979) | 1,220 (1,080-1,230) | | 461 (453-475) |

At half of saturation by HTTP, the longest wait was 0.17 s (0.12-0.18) after SIGKILL, and 1.80 s (1.75-1.92) after SIGSTOP. The targets are 1 and 3.5 s.

**Failover of each node** was timed apart, at `06d08b7`, by `bench/peers/failover.sh`: 50 sends a second, a fresh cluster on four cores for each fault, three rounds.

| Longest wait, s | Keelhaul, any node | Restate, any node | Its first node | Its other two |
| --- | --- | --- | --- | --- |
| SIGKILL | 0.03 (0.01-0.09) | 1.1 (0.18-5.4) | 3.3 (1.2-5.4) | 1.0 (0.18-2.2) |
| SIGSTOP | 1.4 (1.1-1.6) | 5.5 (4.4-20) | 17 (16-20) | 4.4 (4.4-13) |

We used to quote [only its first node](141-restates-other-two-nodes.md), which is its worst. In earlier runs that killed that node at 200 sends a second, one gave 42 s, and two did not end within the 75 s allowed.
Our load gives up on a request after a second and sends it again, which may be what keeps Restate down; a more patient client might see less.

At `09667a5`, both peers' first round was their worst in most rows. In it the machine's processors waited 14 s for their host, against under 2 s otherwise.
Journal [09](09-past-net-http.md) and [34](34-what-is-left-under-zipf.md) have the profiles and the attempts.

## The whole load on one machine: missed

The target is 40 million actors stored, 2 million active, and 80,000 events a second for 15 minutes, with p99 at most 25 ms.
**The rate holds, and p99 is 5 to 150 times the target.** Three nodes share 26 cores. Each run of `bench/compare.sh whole` lasts 90 s, on the store that the one before left; the first began with 10 GB.

| | First run | Second | Third | Earlier: `4e5af09`, 15 minutes ¹ |
| --- | --- | --- | --- | --- |
| Events a second | 79,988 | 80,182 | 79,977 | 79,999 |
| p50, ms | 22 | 20 | 14 | 8.6 |
| p99, ms | **1,565** | **3,736** | **129** | **123** |
| The median second's p99, ms | 330 | 138 | 89 | |
| Longest wait, s | 5.1 | 11.4 | 2.1 | 0.4 |
| Seconds with p99 within 25 ms | 1% | 7% | 11% | 21% |
| CPU an event, µs | 292 | 288 | 283 | 271 |
| The first node's mean sync, ms | 1.4 | 1.5 | 1.2 | 1.0 |
| Peak memory of a node, GiB | 3.1 | 3.4 | 3.2 | 4.0 |

1. On an Intel machine, and with 20 bytes of padding a message, not 100. The two codes have not run in turn, so we cannot say how much of the worse tail is the code's.

The nodes keep 23 of their 26 cores busy on average, and the store takes over half of that. This load needs more than one such machine.
Journal [147](147-the-final-figures.md), [88](88-the-whole-load-on-one-machine.md) and [89](89-a-full-store.md) have the profiles and the attempts.

## A full store

Three nodes on 12 cores, saturated by the Go client. The retention is 70 s, and the full store is measured for 30 s after 100 s of load, so it compacts and expires.

| | Empty | Full |
| --- | --- | --- |
| Events a second | 111,600 (107,700-121,200) | 74,300 (73,500-77,400): **61 to 69%** |
| CPU an event, µs | 104 (96-108) | 159 (153-161) |

On two cores, at a fifth of that rate, [partitions that expire whole](124-partitions-that-expire-whole.md) took the share from 33-50% to 96-101% (`f4e2266`).
Both stores are shallow. In a model of a deep one, the store's part of an event costs 2.2 to 2.6 times what it does when empty. Size a cluster by the full store's figure, and leave room.

## Harsher loads

`bench/compare.sh form:NAME`, one run each at `0593c4a`, on another 32-core machine. [Benchmarking](../../bench/README.md) describes the forms, and the actor API what a turn costs as its state grows.

| Form | Saturated, events a second | CPU an event, µs | p99 at 20,000 a second, ms |
| --- | --- | --- | --- |
| Bodies of uneven size | 60,700 | 274 | 17.7 |
| States of 64 kB | 5,650 | 2,491 | 3.8, at 1,000 a second |
| A third of reads | 87,200 | 212 | 7.2 |
| A store aged to stand for a week | 153,500 | 153 | 5.8 |

The week is a retention of 70 s and two million ids. It shows expiry and the filters of ids at work, but not the depth of a real week's store.

## Under strain

### Floods

`keelhaul drill flood ROUTE` at `736e9e57`: three nodes with a core and 1 GiB each, and TLS. It measures saturation, and then tries to offer three times that for 10 s, beside a caller who sends 50 a second under another token.
A cell is the range of three or four runs. Four floods ran at a time, on cores of their own and one disk. In brackets is the code from before the admission queue, in an earlier sitting.

| Route | Saturation, thousands a second | Offered, times that | Rate kept (target 90%) | A 429's p50; p99, ms | Light caller's p99, ms (target 50) |
| --- | --- | --- | --- | --- | --- |
| Go client | 23-29 (21-29) | 1.8-2.2 | 115-141% (109-119) | none was refused | **106-135** (1,271-1,843) |
| HTTP batches | 24-27 (19-30) | 2.2-2.7 | **76-107%** (61-86) | 4-5; 512-516 | **109-156** (1,609-2,797) |
| Single HTTP sends | 12-15 (12-15) | 2.8-3 | **82-92%** (83-104) | 49-155; 245-598 | **245-333** (1,501-1,611) |
| Single reads | 29-40 (27-30) | 1.1-1.8 | **34-42%** ¹ (36-53) | hardly any was refused | **170-369** (225-1,323) |
| Batches that leave mail and timers | 9-13 (11-14) | 3 | **84-119%** (59-69) | 4; 512-516 | **109-140** (3,385-7,254) |

1. The load cannot make this flood: it gets only 13,000 to 16,000 requests a second out. Given twelve cores in place of four it made 9,700, and the nodes were idle for two thirds of the time.
   So the figure [says little about the nodes](147-the-final-figures.md#a-flood-that-the-load-cannot-make), and the target is not shown to hold for reads.

The light caller's target is **missed** by every route. The rate's is met by the Go client, and **missed** in at least one run by every other route.
A batch's 429 is prompt, and [a single request's is not](113-when-to-refuse.md). No answer was late or wrong, no send got 503, and no node took over 324 MiB.
The tail was normal within 0.8 s of the flood's end (target 5 s). In two of the 19 runs one shard changed its host, once.

### Faults, and long runs

These figures are from before the admission queue.
Three nodes on loopback, uniform keys. **The machine was shared and busy** (load 20 to 150 on 32 cores), so ranges are wide.
Each is of three runs unless it says otherwise. Run `make build` first. One run of each fault
had 32 shards, which was then the default; the rest had 8.

| Measure | Target | Result | `bench/strain.sh …` |
| --- | --- | --- | --- |
| Longest wait after SIGKILL, at half of saturation | 1 s | 0.31, 0.62 and **1.19 s** | `fault KILL` ¹ |
| Longest wait after SIGSTOP, likewise | 3.5 s | 1.79 to 2.23 s | `fault STOP` ¹ |
| Goodput at three times saturation, Go client | 90% | 106 to 117% ³ | `overload client` ² |
| The same by HTTP, from clients that honour `Retry-After` | 90% | **84**, **88** and 106% ⁴ | `overload http` ² |
| By HTTP, from clients that neither slow down nor retry | 90% | **75**, **85** and 94% ⁵ | `flood` ² |
| Peak memory of a node meanwhile, of 1,024 MiB | bounded | 709 to 922 MiB; 1,041 under 500 kB bodies (one run). [Since then](59-keeping-to-the-memory-budget.md), 882 under 1 MB bodies | |
| p99 in the fifth second afterwards, lightly loaded | normal | 3 to 20 ms | |
| False deaths in 30 minutes at full CPU (one run) | 0 | 0 | `soak 30m` ² |
| Changes of host meanwhile | 0 | **1**; it was some 375 | |
| Speed meanwhile | holds | **15,800 a second on the empty store, then level at 7,600 to 8,300** | |
| Disk meanwhile, with 3 minutes' retention | level | 3.0 to 4.2 GiB for all three | |

1. `SERVER_CPUS=3-7 LOAD_CPUS=8,9 MEMORY=2GiB`, at 11,000 to 23,000 events a second.
2. The nodes share two cores, and have 1 GiB each.
3. Of the mean of saturation before and after. Against saturation before, when the store is empty and has nothing to compact, six runs
   gave 73 to 105%. Most of the excess gets 429, but 1,100 to 3,300 sends a second got 503.
4. On an idle machine, at `85728d7`. These clients slow down when refused, so the nodes see less than three times saturation.
5. Likewise. 16,000 connections could offer only 1.4 to 1.7 times saturation. Reading and refusing a request costs CPU.

The Go client's share is flattered by its measure, which averages saturation before and after the overload, and the second is often under half of the first. Against the first alone
it used to be **73 to 92%**. Since the client [keeps a flood to itself](68-a-refusal-is-dear.md#what-that-broke) it is 91 to 106%, in seven runs with the data in memory, and hundreds of sends a second get 503 at most.

[Journal 82](82-overload.md), [83](83-thirty-minutes-at-full-cpu.md) and [85](85-cheaper-refusals.md) explain the misses. [A full store](#a-full-store) has become faster since.

| Cost | |
| --- | --- |
| Memory for an active actor, beyond its state (target: 1 KiB) | About 615 bytes at its host, and 52 to 83 at each replica: **820** in all. With 100 ids, **1,070**, and past 128 up to 2 bytes an id of the store's cache. Each byte of key past 16 adds 2. (`go test ./internal/host -run IdleActorsTake -v`) |
| Kept for an event, on each replica | 182 bytes once compacted: 36 for its id, the rest history. Each event has 100 bytes of random padding. (One run.) |
| Written for an event, on each replica | 1.5 kB in a store's first 15 s; 3.1 kB over 10 minutes of saturation with compaction and expiry. (One run each, by `write_bytes` in `/proc/PID/io`.) |

## A lost zone at 70,000 a second

Nine nodes on 32 cores of an AMD EPYC at 70,000 events a second, at `dc8bf63f`. These are three runs of `zone --load 70000 --hold 14s --keys 500000`, shortened to 4 s before and 14 s after. **They miss the p99.**

| ms | All up | Zone down | Zone back |
| --- | --- | --- | --- |
| p99 | 16 to 26 | 28 to 35 | 34 to 42 |
| The worst second's p99 | 18 to 27 | 30 to 41 | 46 to 67 |

The longest wait was 1.70 to 1.95 s, and no answer was wrong.
