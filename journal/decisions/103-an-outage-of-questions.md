# An outage of questions

## The problem

300 nodes on 60 machines took 80,000 operations a second by plain HTTP to random nodes, half of them reads. After a split of 24 s, the shards of three machines did not come back until the load stopped.
It had not happened on one machine, nor with 60 nodes. Our guess was the backlog: only HTTP handlers passed admission, so hundreds of gateways could bury one host.

Our drills had missed it for two reasons. Their load came from Go clients, which go straight to a shard's host and hold their own backlog, so few gateways ever looked for a host.
And on one machine a packet is cheap.

## Reproducing it

`keelhaul bench --via balancer` is such a load. We ran it on 60 virtual machines of five cores, with keys, from 15 more, at `c875116` with a log line added to each rule that changes a leader.
Their network is a tunnel on the same cores, and they differ in speed. Each row is one run.

| | Every shard served | Backlog answered | Last earlier fee charged | Most changes of a host | 503s, 429s |
| --- | --- | --- | --- | --- | --- |
| As reported | 21 s after the heal | 22 s | 22 s | 6 | 4.2M, 900 |
| Three machines' nodes kept to two cores | 50 s; the load stopped at 40 | 52 s | 53 s | 10 | 6.7M, 3,700 |

No answer was wrong, and every acknowledged fee was charged in the end. Both times the trouble kept to three machines that share shards. In the second run it was not the three that we had slowed: the two of those whose metrics we kept had recovered within 20 s.

## The cause

The guess was wrong, or at most it names the spark. One of the buried machines, in the second run:

| | Shards hosted | Turns a second | Frames sent a second | Bytes a frame | Work queued at a host | Machine busy | Its five nodes' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before the cut | 70 | 634 | 9,400 | 125 | 0 | 56% | 1.4 |
| 8 s after the heal | 1 | 135 | 66,600 | 37 | 0 | 89% | 1.9 |
| 28 s after | 11 | 121 | 87,700 | 36 | 0.1 MiB | 90% | 2.0 |

It hosted almost nothing, had no queue, and was as busy as ever, answering something very small. Goroutine dumps from all over the cluster showed what: 15 s after the heal, every node that we looked at had 70 to 125 searches for a host under way.
A search asked each of a shard's replicas, again and again. A pause bounded that to 750 probes a second **for each sender**. 300 senders make 225,000, and all of them went to the three machines whose shards had no host: 75,000 each.

So the backlog delays Raft on the slowest machines, and their shards lose their hosts. Every gateway then probes those very machines. Raft's messages take seconds, an election takes two or three,
and each new host soon loses the shard: its commits are late, so it steps aside (774 times from 4 s after the heal, in the logs of 56 machines), or its followers find its news stale and forget it (2,062 times). That needs hardly any load, and it grows with the number of gateways.
A queue in front of the processors would not have seen it, since the time went to the kernel and the network.

Nodes that are really short of processor time do fail as we had guessed. With 35 nodes, and 15 of them on three cores, `/metrics` took 11 s while the hosts' counted queues held 15 MiB at most,
and one node abandoned 4,319 turns to commit 2,790. That cluster was overloaded before the cut as well.

## The smallest form

We first put three nodes that share shards on one core (`split-starved`). With 12 or 15 nodes the old code came back within 9 s. With 9 it did not, but was overloaded before the cut, which proves little.

What the machines had lacked was packets. So `split-narrow` lets three nodes of 30 receive 1,700 a second, where the load brings each about 800. It has 1,024 shards, because searches are by shard: with 256 it recovered, in one run on a busy machine.
The limit is the kernel's, so it hardly depends on the machine. To test the cause we also built the old code with one change, a pause of 1 s between a search's probes. Runs on idle eight-core machines, at `--rate 100`:

| Nodes, packets a second | The old code | With slower probes | With one long poll to each peer (`439e734`) |
| --- | --- | --- | --- |
| 30, unlimited | backlog in 2 s | | 3 s |
| 30, 2,500 | 4 s | | |
| **30, 1,700** | **never**, in three runs | 10 s | 4 s, 5 s |
| 40, 2,000, with 2,048 shards | never | 4 s | |
| 60, 1,600, with 2,048 shards and half as much load again | never | never | |

"Never" is for as long as the links stayed narrow, 45 s or more, and 12 s or more beyond the load's end. The last row is why a longer pause is no cure: any rate for each sender is too much for some number of senders.

## What we got wrong in the instruments

- **The load drowned in its own handshakes.** Go's HTTP transport dials for every request that finds no idle connection. Once a load machine was late, it stayed so for 40 s while the cluster was at ease.
  Connections to each node are now bounded, and an attempt's time begins when it has one. The load machines still ran at up to 90% during the cut, so they offered fewer retries than the callers' rules allow.
- **We first allowed a shard three changes of host** in these drills: the cut's, the heal's, and one for overload. With no overload at all there were four, since two victims are a majority of a shard, and take it over and pass it on before their leases lapse. The limit is those four and one.
- **A flood's set-up gave up sends**, like the flood itself, and then took the reads of those shipments for wrong. It now uses the Go client.
