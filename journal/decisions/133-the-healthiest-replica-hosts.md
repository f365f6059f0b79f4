# The healthiest replica hosts

**Problem.** A slow follower is outvoted, but every turn waits for its host. A few slow machines [gave most of the slow answers](55-the-tail.md), and after a heal three machines on two of their five cores
[took 22 to 33 s](112-the-campaign-after-hostile-work-and-overload.md#at-full-size) over their backlog while the others idled. Only [heat](53-hot-shards.md) moved hosting, and it knew nothing of machines.

**Choice.** The directory's leader reads every node's counters every 3 s, and a pure state machine (`placement.HostBalancer`) names a *stand-in* for a shard whose first replica is lastingly slower or busier than another.
It replaces heat. [Running a cluster](../../internal/cluster/placement/hosting.go) has the rule, and the transcripts in `internal/placement/testdata/hosting` show it at work.

- **In the table, not between the replicas.** Clients find hosts by the table, so a leader that decided alone would have every send forwarded. The table also outlasts a restart or a cut, so a slow node is not handed its shards back after one.
- **A stand-in is never replaced.** We first thought of marking nodes as slow. But a flooded shard makes each of its hosts slow in turn, and would go round. A column of the shard makes "once" true by construction.
  The price is that a stand-in which later turns slow keeps what it took.
- **It does not replace the rules for bad links** (`limp.go`, `starved.go`), as we had hoped. Those must act within seconds, and also when the directory is out of reach.

## What went wrong on the way

- **Waiting threads did not show the cut-down machine.** On six five-core machines, the one kept to two cores had 0.9 and 1.3 threads waiting for each node, and the others 0.3 to 1.2. So a node also reports the idle time of the processors that it may use.
- **Shards moved a third time.** A property test found it with steady rates and machines: a shard went back, and left again. Returns are now decided one by one, and only where they even the load and leave the first replica no busier than its fellows. 4,000 drawn cases then passed.
- **The fastest machine got too much.** In the third heal below it hosted 142 shards, where 57 is the share, and a healthy one 13. A node that had shed one shard for its load was judged by the narrow margin from then on,
  and nothing limited a taker. Both are changed (`7fb0fee`), **after the runs below**, which have not been repeated.
- **A node that stayed a little busier never got its shards back**, and `drill hot` failed for that. The least difference in load that counts is now the same in both directions. In the next run it shed after 27 s and had all back two minutes after it cooled.
  That run, on a busy machine, missed the drill's 500 ms: all actors stalled for up to 1.2 s, over a minute from any move.

## Measured

45 nodes on nine five-core machines, with six peers each. The three machines that share most shards were kept to two cores. 6,000 events and as many reads a second came by plain HTTP, and three machines, two of them slow ones, were cut off for 24 s.
One run each, and no wrong answer; [raw](../../bench/results/hosting.jsonl).

| | Shards on the slow three at the cut | All served; backlog answered; fees charged, s | 429s | Bystanders' p99 before the cut, ms |
| --- | --- | --- | --- | --- |
| Without the balancer | 172 | 5.5; 12; 12 | 55,326 | 20 |
| With it | 156 | 5.6; 10; 9 | 52,645 | 16 |
| And [founded otherwise](134-three-machines-with-the-same-shards.md) | 58 | 3.4; 9; 9 | 10,102 | 30 |

**All three were within 15 s, so this size does not show the miss, nor that it is mended.** That needs the run on 60 machines.

Under a steady load, 30 nodes on six machines that differed only by chance, alternately: p99 was 37 and 20 ms with the balancer, and 32 and 55 without. That is too noisy to claim a gain.
In both runs it emptied, or nearly, the machine whose syncs took 2 to 3 ms where the others' took 1 or less. But a second machine kept only 7 shards too, and the fastest hosted twice its share.

Three times saturation on three equal nodes (`drill flood http` and `client`) changed no host.

**Not done.** When a healthy host dies, a slow node that is next in a shard's order takes it over like any other. The margins come from two sittings on one kind of machine.
