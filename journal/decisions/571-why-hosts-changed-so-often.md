# Why hosts changed so often

## The problem

In [551](551-the-full-size-after-the-mends-of-overload.md), at half of the target, sends waited 5.6 to 7.2 s at the zone's loss. Hosts changed 174 times during the outage and 366 times after it, among 512 shards.
Later, 300 nodes at 80,000 a second moved 1,537 of 4,096 shards in a minute without a fault.

## What the logs show

- **The failover was not slow.** Every survivor noticed the silence in the second of the cut, and the rate of turns was whole again in the next.
- **Six survivors had a third to two thirds of their time stolen.** They had hosted nothing, and won 89 shards. Their sends took 100 to 300 ms. The seconds came of that, by way of busy actors' queues in the client.
- **The longest log wins, and the winner kept the shard for 3 s.** It hands over only to the first in line, which was the lost node until gossip gave that up. We first suspected the wait for a new lease, but leases were a second old.
- **A robbed node then shed one shard a second,** for up to 15 s.
- **Sound hosts were blamed for robbed followers.** A host refuses sends when a shard's commits are slow, and that counted as its overload. Two with 1 to 12% stolen lost half of their shards, and got them back later.
  It also turned their throttle on, against the very catch-up that would have given them another follower.
- **After the return, 170 changes were owed.** Most others followed the stolen time, which rose when the zone's machines woke: on three survivors from 40, 8 and 1% to 62, 50 and 46. We take that for why the p99 was worse then.
- **On 300 nodes, chains of swaps.** Load could be passed along three hops to any node that had a tenth less. So large a cluster nearly always has one.

## The changes, each alone

We fed the balancer the recorded stolen time and overloads, with a model of what hosting costs. That is no cluster: it has no elections, and its hand-overs are instant.
These are means over six placements of the shards that lie on an overloaded node, and in brackets the moves.

| 36 nodes | The loss's first 20 s | The rest of the outage | 70 s after the return |
| --- | --- | --- | --- |
| Before | 41 (65) | 21 (38) | 12 (162) |
| Slow commits are no overload of the host | 37 (59) | 14 (44) | 8.5 (160) |
| A robbed node sheds without pause | 39 (80) | 21 (37) | 12 (174) |
| Both | 33 (68) | 15 (45) | 7.6 (170) |
| And chains only for a node that stands out from the median | 34 (67) | 15 (42) | 8.1 (160) |

**So the gains are modest, and the moves no fewer.** With a quarter of each zone robbed, one shard in sixteen has no sound survivor, and no choice of host helps it.
The planner still counts slow commits as overload, since more replicas would make them worse. That is why `Counters` has a new field.

A pressed leader now passes over a silent node in its line. `TestPressedWinnerOfAFailoverYieldsBeforeGossipHasNoticed` has the shard handed on within 1.5 s.
One with time to spare waits as before, since after a mere pause that would be a needless move. The simulator's nodes are never pressed, so we ran 32 seeds with the rule always on, and they passed.

| 300 nodes: moves in a minute | No stolen time | As recorded | The busiest host, turns a second |
| --- | --- | --- | --- |
| Before | 417 | 945 | 385; 425 |
| **Chains only for a node that is a tenth, and 100 turns a second, over the median** | 101 | 490 | 385; 428 |
| A tenth alone | 267 | 718 | 385; 424 |
| A fifth alone | 81 | 413 | 373; 425 |
| Each hop must be worth 100 turns a second | 63 | 485 | 379; 427 |
| A margin for going home | 169 | 699 | 368; 423 |

The fifth, and the price for each hop, fail `TestAHostOfHotShardsShedsOthers`. The margin leaves more on overloaded nodes after a return.
Expect no better p99 of this: 25 moves a second, of 40 ms each, delay about one event in 4,000.

We also emptied robbed nodes by the rule for grey ones. In a replay without the recorded overloads that left up to a third fewer shards on them, for up to half as many moves again.
A milder form of it moved a shard three times under steady conditions.
