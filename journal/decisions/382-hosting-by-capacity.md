# Hosting by capacity

## The problem

The balancer compared nodes pair by pair, moved half of a slow node's shards after 12 s, and gave them back after a probation of 90 s to two hours, which stood still during an outage.
On 36 robbed machines that left from 0 to 36 shards on a node ([364](364-where-the-time-goes-at-full-size.md)).

## The design

Each second the directory predicts every node's load: its shards' rates, and 0.3 of those of all its replicas, over its capacity. The capacity is its cores, less the share that its threads wait beyond the median node's.
A shard moves if the taker ends a tenth below where its host began, directly or along a chain of three peers. All go home when no node would stand out there.
Grey nodes still lose all at once. Idle time, and syncs of under 100 ms, no longer count: a commit does not need its host's disk.

## What we measured

We replayed the 798 busy seconds of that run's processors through both balancers, at an even million events a second. **It is a model:** the stolen time does not follow the moves.
The old one made 641 moves in it, and 540 in the real run's twenty minutes. An overloaded host is one at over 1.3 times an even share of the capacity.

| | Moves | Events on overloaded hosts | The worst host in the median second |
| --- | --- | --- | --- |
| No balancer | 0 | 15% | 2.36 |
| The old | 641 | 16% | 1.71 |
| A margin of 5%, and speed regained in 60 s | 1,939 | 6.4% | 1.58 |
| 10% and 60 s | 1,616 | 6.2% | 1.56 |
| **10% and 100 s** | 1,294 | 5.9% | 1.51 |
| 10% and 300 s | 809 | 6.8% | 1.52 |
| With a zone down: none; the old; the chosen | 0; 197; 878 | 12%; 8.9%; 5.1% | 2.08; 1.54; 1.40 |

So it moves twice as often, or four times during an outage. We have not measured what it gains in latency on real machines.

## Wrong guesses

- **That a load which falls with each move cannot circle.** That holds only for load that the rates show. We took a lone node's overload for a slow processor, so a shard that overloads any host went round them all. Now only a node that is no busier than most is blamed.
- **That a speed which recovers slowly could replace all probation.** An overloaded node was given the same hot shard again every minute, for good. We had dropped overloads from the test of steady conditions, and a review found it.
  Now a node is given no more than has overloaded it, for ten minutes, and four times as long after each try that fails. That is a probation again, but one of a measured amount.
- That a ring always has a way round a slow node: see [381](381-a-ring-of-four-peers.md).

A flood of reads shows in no rate. It still moves its shard and its neighbours about twenty times in the first hour, where the old rules moved them three times. Counting reads would end that.
If most of a cluster's nodes are slow, the others are given nothing for it.

## Containers

`Env.Busy` now counts against the quota of the process's cgroup, which Go rounds up to two cores at least. It reads only version 2 of cgroups, and was tested only on made-up files.
