# Silence by node

## The problem

A frozen zone kept events waiting for 1.7 s. Followers gave a busy leader up after 1 s, shard by shard, and clients and routers had time-outs as long.
The aim is 0.5 s. But on rented machines 10 to 50% of the time is stolen ([364](364-where-the-time-goes-at-full-size.md)), so a short time-out could cause a storm of failovers.

## Options

| Option | Outcome |
| --- | --- |
| Every node posts a beat to each peer every 40 ms | The prototype. An idle node pays for it, and it is a new message on the wire. |
| **A follower probes a busy leader's node, after 60 ms without a byte** | Chosen. A busy link and an idle node cost nothing. The probe is a call that nobody handles, which version 12 answers too. It takes the other connection, so it does not wait behind a lost packet of Raft's. |
| A fixed 220 ms | A leader that pauses for 400 ms every few seconds loses its shards each time, and gets them back. |
| **Twice the second longest gap of the last minute, if that is more** | Chosen. One accident teaches nothing, and whatever recurs stops raising alarms. Gaps over 1.2 s are outages, and do not count. |
| Three times as long for a starved node, as the slower rules allow | Built, and taken out. A node says that it is starved when its admission queue is long, as at every peak, although it is heard every few milliseconds. Real starvation shows in the gaps. |

If the first in line has the shorter log, the second now stands as soon as it is asked. That saves 200 ms in those shards.

## What we measured

Under virtual time a busy leader is replaced 230 to 240 ms after its last byte. These are the elections in two minutes of trouble, from `TestNoiseCausesNoStormOfFailovers`.
They were counted while the gaps' factor was 1.5. A failover and its hand-back are two.

| Trouble | Before | After |
| --- | --- | --- |
| Round trips of 120 ms; 1% lost; 40% of the leader's time stolen; one link flapping; any node pausing | 0 | 0 |
| 5% lost, where leaders hand over for late commits | 2, 3 | 0 to 3 |
| The leader pauses for 400 ms every 4 s | 0 | 4 |
| Its links drop for up to 300 ms every 2 s | 0 | 6 |

These are real processes on three cores at 4,000 events a second, with the clients' news of hosts unless marked †. Each is one run of 20 s. No answer was wrong.

| Nodes | Trouble | Silences | Changes of host | Longest wait, ms |
| --- | --- | --- | --- | --- |
| 3 | One is frozen † | 2 | 4 | 1,262 |
| 3 | One is frozen, and its packets dropped | 2 | 4 | 253 |
| 9 | A zone likewise | 18 | 68 | 461 |
| 3 | 40% of one's time is stolen, in pauses of up to 120 ms † | 0 | 0 | 186 |
| 3 | Two busy loops on each core † | 0 | 0 | 328 |
| 3 | Nine pauses of 400 ms † | 4 | 8 | 514 |
| 3 | 1% of all packets are dropped; 5% | 0; 0 | 0; 0 | 449; 1,925 |
| 3 | One's links flap | 0 | 1 | 672 |
| 9 | Thirty busy loops begin at once | 2 | 24 | 1,794; before all of this, 1,933 |

With nine nodes on 32 cores at 40,000 a second, a frozen zone's longest wait was 303, 395 and 434 ms, and 1.3 to 1.5 s with the elections alone.
So those gain a quarter, and the rest needs the clients to hear of it. The last row's changes include the [balancer's](382-hosting-by-capacity.md).
Far nodes were tried only under virtual time, since this kernel has no `netem`. Nothing larger than nine nodes was tried under a sudden overload.

## What it costs

A node that has paused twice within a minute is missed later, by up to the old 1.5 s. One that keeps pausing keeps its shards, as before.
A leader whose transport answers while its replicas do not is now missed after 1.5 s, and not 1.

## Also

- **An unfit replica stands** if one with a shorter log has asked for its vote, and the others are no majority. A stopping node with the longest log used to wait ten seconds for a follower that nobody could feed.
- **A host name is looked up only to find a node.** Dials and beats go to the address at which gossip last had it. So a cluster in which nothing has moved heals while its name server is silent.
  A node still cannot start without its own name, and `/readyz` does not name the name server.
