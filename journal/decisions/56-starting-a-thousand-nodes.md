# Starting a thousand nodes

## The problem

A cold start of 1,000 nodes took 31 s, where 15 s is promised ([52](52-what-broke-at-each-size.md)). Two things grew with the cluster.

- **The check of the disk** dialled every node, and weighed the whole table again as the answers came. Each node ended with two connections to every other.
- **Gossip** has to bring each node two rumours of every other: that it is there, and then that it is willing. That alone took 26 s among 1,000 in
  [virtual time](16-gossip-at-scale.md), where processors cost nothing. Until then a shard counts as stranded, and is tried only every 8 s.

## The check: the same rule, at a lower price

We first meant to give each node a jury of 16, which it would tell of every sync and which alone it would ask. That costs the same at any size. We did not
build it, because it is weaker. Restore 49% of the disks to yesterday, and start those first. [The present rule](26-old-disks.md) trusts none of them, while
many would find most of their jury among the restored. Any rule that hears fewer than half has such a case.

So the rule stands, and only the carrier changed. A question is one packet on gossip's port, and so is its answer. A node asks ten times a second: all its
replica peers, up to 100 others that seem to be up, and 16 that do not. It weighs once for each round.

**Why it is as safe.** A disk is trusted on the same evidence: records from half the roster, as new a table as any that answered, a word from each replica
peer that is up, and no higher mark. The order of asking is no part of that. What a connection gave for nothing now has to be shown:

| A connection | A packet | Test |
| --- | --- | --- |
| The answer is to this question. | Each life draws a nonce. Otherwise what cleared the disk yesterday could be played again to clear its old copy today. | `TestAnswersToAnEarlierLifeClearNothing` |
| One answer, in order. | Each of an answer's numbers is kept at its highest. A lost one is asked for again. | `TestNoNetworkClearsAnOldCopy` |
| A refusal says that a peer is down. | A silent replica peer is awaited for 1.2 s, and for as long as gossip has it alive. That is stricter: one about to start is now heard. | `TestReplicaPeerThatGossipHasNotFoundIsGivenTime` |
| The handshake names the peer and its cluster. | The packet does, under the same secret. An answer counts only for the disk that sent it. | |

The second test starts 41 nodes on a network that loses a third of all packets, repeats a third, and delays each by up to 3 s. The old copy is known to one
replica peer only, or only to a half that starts 10 s late. We broke the code in four ways, a quorum capped at 16 among them, and a test failed each time.

## The view: the lease already knew

The lease's packets carry a byte for every seat, and reach all of 1,000 in about a second. Seven bits are now the age, in units of 32 ms in place of 20, and the eighth says
whether the node was willing. The view takes that word for a seat that memberlist lacks, or of which its news is older (`internal/membership/hearsay.go`).
Safety never rested on the view.

| 300 members, virtual time | Before ([16](16-gossip-at-scale.md)) | Now |
| --- | --- | --- |
| Cold start: all see all as willing | 7.2 s | 2.2 s |
| The same after a heal | 6.0 s | 2.5, 2.7 s |
| A dead node is seen dead by all | 3.1 s (real processes) | 2.7, 2.8, 3.5 s |
| Least left of a lease on the larger side: 170/127, 151/146 | 2.08, 1.76 s | 2.13, 1.94 s |

Three things went wrong on the way. Late news of a cut-off node's last contact brought it back into a view, so entering now takes a fresher contact than staying.
The first version did nothing for a heal (6.1 s), because a stale "unwilling" still counted. And it swapped lists as eagerly as before, which in its shorter start
came to 105 kB/s and broke the test's budget; it is now 73.

## Measured

Real processes on six cores, all killed and started again, until each had logged `ready`. One run each.

| Nodes | 25 | 75 | 150 | 200 |
| --- | --- | --- | --- | --- |
| Time, before | 1.6 s | 4.8 s | 11.2 s | 25.9 s |
| Time, after | 2.7 s | 3.2 s | 5.1 s | 10.7 s |
| CPU of a node, before | 127 ms | 286 ms | 416 ms | 738 ms |
| CPU of a node, after | 121 ms | 160 ms | 171 ms | 289 ms |
| Open files of a node, before | 93 | 195 | 323 | 370 |
| Open files of a node, after | 46 | 48 | 32 | 33 |

Whole nodes in one process, in virtual time, starting within a second of each other:

| Nodes | 100 | 300, before | 300 | 1,000 |
| --- | --- | --- | --- | --- |
| One node's routes show nothing stranded | 2.0 s | 5.0 s | 2.5 s | 3.0 s |
| All are ready | 3.5 s | 4.5 s | 3.5 s | 4.5 s |
| CPU of a node until both | 75 ms | 279 ms | 143 ms | 252 ms |

**1,000 real processes**, with 0.3 of a core each as before, but on 60 machines and not 150, served every shard **6.5 s** after a cold start, in one run, and the checker found nothing late.
300 nodes with 40M actors took 5.3 s, which is no gain: they had taken 4.9 and 6.8 s.

## What is left

- The cost is not constant: ten times the nodes take a little over three times the CPU. Each node still reads the whole table, asks half the roster, and in the end lists everybody.
- Small clusters gain nothing. `drill cold-start --nodes 60` on four cores took 3.0 to 3.8 s before, and 3.4 to 5.7 s after, with other changes in between. A restart beside a dead replica peer takes 1.2 s longer.
- Where nodes advertise host names, a peer can be asked only once gossip has found its address.
- 300 nodes on six cores, 2% of a core each, were founded but had not settled after three minutes. We did not try that before the change.
