# Making memberlist quick, and keeping it right

We want a dead node noticed in about 3 s among 300, both sides of a cut merged soon
after it heals, no healthy node declared dead, and at most 100 kB/s a node. Faster
probes (250 ms) give the first and make the others harder. Unless it says otherwise,
a figure is for 300 members in virtual time, from one run of

    go test ./internal/membership -run LargeCluster -v -members 300

## A heal kills healthy nodes

When a cut heals, each side tells the other that its members are dead, and the
refutations do not spread in time. The lease's packets already say who is in touch, so
a member that memberlist condemns stays in the view while there is recent proof of
contact. Times that a healthy node of the larger side dropped out of a view there:

| | 170/127 for 8 s | 151/146 for 40 s |
| --- | --- | --- |
| memberlist's verdict alone | 5,739 | 1,061 |
| With the reprieve | 0 | 0 |

We got the length of the reprieve wrong twice. With 1 s for ten members, 5 of 200
minutes at 10% packet loss had a false death; with 1.6 s, none of 200. Then nine real
processes, starved of CPU as in [the lease's entry](15-the-majority-lease.md), dropped
healthy peers 10.6 times each in 16 s. The reprieve now grows with the measured round
trip, and the same run has none.

## Rumours alone are slow in bulk

When hundreds of members change at once, most rumours that arrive are repeats. Lease
packets carry a hash of the member list, and a node that keeps disagreeing with its
peers swaps whole lists with one. That took a cold start from 13.0 s to 4.7 s and a heal
from 12.4 s to 3.6 s, but at 143 kB/s. We tried these ways back under the budget:

| Rumour packet, time between swaps | Cold start | kB/s | Larger side settles after a cut | Heal |
| --- | --- | --- | --- | --- |
| 1,400 B, 4 ms a member | 4.7 s | 143 | 6.1 s | 3.6 s |
| The same, compressed | 4.8 s | 57 | 6.3 s | 3.9 s |
| 700 B, 6 ms | 6.8 s | 85 | 7.6 s | 5.9 s |
| **1,000 B, 7 ms** | 7.2 s | 87 | 4.9 s | 6.0 s |
| 1,400 B, 9 ms | 6.5 s | 97 | 4.9 s | 5.6 s |

(The last three rows also have a shorter suspicion, and try one seed at a time.)
Compression looks best, but memberlist allocates a 64 kB table for every packet: the
30-member test took 57 s of CPU in place of 4.7 s. Compressing only the streams, below
memberlist, would be useless once it encrypts them.

We had assumed that rumours are reliable in a small cluster. Among five members, three
changes of willingness included one that took over 500 ms in 74 of 4,000 runs. Below ten
members a disagreement now starts a swap at once: 0 of 4,000.

## A thousand nodes flattened their seeds

The first run of 1,000 real processes had not settled after 160 s. Three nodes were
sending 2.4 to 2.8 MB/s, and the next busiest 0.11. Every node kept calling any seed
that it did not see, so a seed that was slow enough to look dead stayed so. Now about
ten members seek in each round, however many there are; a node accepts 32 streams at a
time in place of 256; and knocks at a silent seat are rationed likewise.

The second run had not converged after 40 s either, but it ran at low priority on a
machine with no idle core, and we stopped it. **The fix is not confirmed with real
processes.** In virtual time 1,000 members converge.

## Where it stands

The slowest node's time, and the mean node's traffic without IP headers. Up to 300:
real processes that run only this package, on a busy machine. 1,000: virtual time.

| Members | 10 | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- |
| Cold start: all see all as willing | 0.3 s | 2.2 s | 5.9 s | 26 s |
| A dead node is seen dead by all | 1.7 s | 2.2 s | 3.1 s | 3.2 s |
| The larger side sees only itself | 1.8 s | 5.0 s | 5.2 s | not measured |
| After the heal, all see all | 0.4 s | 1.9 s | 5.4 s | 21 s (97% after 9 s) |
| Idle, kB/s | 1.5 | 2.3 | 4.2 | 10.4 |
| Idle, share of a core | 0.43% | 0.44% | 0.59% | not measured |

For the idle figure at 1,000, each rumour was sent only once, so that those of the start
were over sooner.

Misses. At 1,000, bursts exceed the budget: 104 kB/s over the first 7 s of a 501/499
split, and 168 kB/s in the first 2.5 s of a cold start (86 over all of it). Single nodes
exceed it at 300 too: the busiest sent 243 kB/s over the 12 s of a cold start. The longest
cut that we ran at 300 lasted 40 s; the test of a five-minute cut has seven members.
