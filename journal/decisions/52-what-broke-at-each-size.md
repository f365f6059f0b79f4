# What broke at each size

Found by `keelhaul drill`. The figures that stand are in [scale](308-figures-of-earlier-engines.md).

**12 nodes: a planned move stalled a shard for 1.2 to 1.4 s**, and nine sends failed. That is nearly the time-out of a hand-over. Raft orders an
heir to take over once, and an heir ignores the order while it has a change of membership to apply, such as its own promotion. We read that from
the code and did not trace it. The leader now repeats the order at every tick; four further runs had at most 219 ms.

**24 nodes on separate machines: the tail.** See [51](51-packets-are-the-cost.md).

**300 nodes, a split with no other load: the larger side's p99 went from 16 to 99 ms.** About 1,700 shards were stranded, and clients retried each
with its whole backlog. The routes now say which shards are stranded, and a client tries those every 8 s with a few messages.
Routers were slowed too, once a search was 5 s old.

**300 nodes, the split at full load: the larger side collapsed.** Its p99 was 7.7 s, and its last shard served after 31.6 s: only the heal ended it.
With the directory on the other side it took 22.6 s.

![The split, before the fix](../scale/split-before.svg)

We had been wrong to think the first 5 s of a search harmless. Every node has mail for ever more stranded shards, so there were always young
searches, each asking three replicas 20 times a second. Reads had been forgotten altogether. Now a search asks only every 8 s while gossip shows
no majority, all of a node's searches share one pace, reads wait as sends do, and retries spare the seeds. That gave 6.7 s and 11.4 s, and a p99
of about 1 s. What is left, by the nodes' counters: 18,000 failed dials and 30,000 refused sends a second, over the cluster.

That run also showed 23 answers from a minority, and those were the drill's mistake. It noted the heal when it got round to it, 0.37 s after the
machines had healed, and all 23 came in between. It now takes the agreed time.

**300 nodes, a cut of five minutes: 30 s to serve everything after the heal.** The checker found 51 messages and a fee later than promised, and two nodes
of the larger side lost their lease for a moment. See [54](54-after-a-long-cut.md).

![The long cut, before the fix](../scale/split-long-before.svg)

**300 nodes on one machine: growing filled the disk**, some 65 GB, with next to no data. We take that to be write-ahead logs, which are allocated in
advance and sized by `--memory`. With 256 MiB for each node in place of 1 GiB, the same run finished. The drill now uses that.

**1,000 nodes** formed in 17 s, and came through a kill and a split at 20,000 events a second with no change. Their cold start took 31 s, with
messages, fees and timers later than promised, and an earlier try had given no result when we ended it after 32 s. See [56](56-starting-a-thousand-nodes.md). Each node dialled the whole
roster about its disk while gossip was still finding the others: the node that we watched was waiting for that after 26 s.

**The second sitting**, after the fixes in 54 to 57, ran each scenario once more at 300 and 1,000 nodes. The cold start of 1,000 took 6.5 s, the larger side's p99 in a split
was 82 to 192 ms, and the checker found nothing. The long cut took 17.4 s, which is still too long, and one node peaked at 1,035 MiB, which is new and unexplained.
We could not get as many machines as the first time, and took fewer and larger ones with the same cores in all. So the two sittings do not isolate what the fixes gained.

**The third sitting**, after [49](49-sharing-a-host-at-a-heal.md), [58](58-what-a-send-waits-for.md) and [59](59-keeping-to-the-memory-budget.md), repeated the target load, the pause and the long cut.
p99 was 31 ms, the heal took 7.2 s, and no node passed 884 MiB. A seed that took every client's backlog had shown only at 100 nodes, not at 32.

**On one machine afterwards,** 300 nodes with keys drowned in connections at a heal ([64](64-a-heal-with-no-time-to-spare.md)), and 100 overloaded ones kept refusing the smallest backlog ([68](68-a-refusal-is-dear.md)).
The 300 then still drowned in searches for hosts ([69](69-a-heal-that-fed-on-itself.md)).
