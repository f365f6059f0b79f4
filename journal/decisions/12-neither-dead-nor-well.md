# Nodes that are neither dead nor well

The simulator's first few thousand runs found no wrong answer. Two of the long waits that they found had one
theme: failure detection asks whether a node is there, and a node can be there and still be useless.

## Two hosts that cannot reach each other

Seed 87 cut n1 from n3 and left both in touch with n2. Gossip goes round such a cut, so both stayed in the
majority and kept their shards. Clients got through by trying another node. Mail between the two hosts had no
other node to try, and charges waited 18.6 s, until the heal.

We could move shards until all hosts reach each other, but nobody has the global view to decide that, and
for some cuts no such placement exists. Instead the router passes a request through a third node once the direct way has
failed (`internal/router/detour.go`). Only probes try a new go-between. Otherwise every request to a host that is
simply dead would wait out a second time-out.

## A leader on a bad link

Seed 442 lost 25% of the packets of a leader. Enough got through for gossip and for Raft's quorum check, and
turns went on committing, but later than the second that clients waited. They retried for 20 s.

To work on it I aimed 25% loss, or up to 600 ms of delay, at one node for 30 s, and counted the runs in which
something waited over 15 s:

| Version | Runs over the limit |
| --- | --- |
| As it was | 51 of 60 |
| Hand over after six slow beats in a row | 31 of 60 |
| Score every tick; do not give the shard straight back | 4 of 60 |
| Begin no Lead between two tries at a hand-over | 0 of 160; longest wait 12.8 s |

The last step was a surprise. A hand-over waits for the heir to have the whole log, and gives up after 1.5 s. A new
Lead then began for a single tick, proposed all that was queued, and put the heir behind again, a dozen times running.

A node could instead call itself unwilling when its links are poor, which would move all its shards at once. But when
every link is poor, every node would do so and nothing would be hosted. A hand-over always leaves a leader.

The leader compares its followers with its own disk, so that uniformly slow disks move nothing. Replicas more than
300 ms apart do look like a bad link, and would pass the shard round, each at most once in 10 s.
The simulated loss is harsher than real TCP's, since it has no fast retransmit.

## A leader whose words come late

Later, seed 6266 of 10,000 waited 15.3 s under the same fault. The leader had noticed in two seconds, and had stopped beating so that the others would
replace it. But what it had sent before was still queued on the lossy connections, and each piece that got through renewed a follower's loyalty. After 4.5 s
the leader concluded that they could not do without it, and began again.

One seed in 10,000 understated it. Aimed at one of three nodes with three shards, for 25 s, the loss gave these longest waits:

| Version | Runs | Median | 99th percentile | Longest |
| --- | --- | --- | --- | --- |
| As it was | 600 | 6.9 s | 19.5 s | 25.4 s |
| The leader stays back for as long as followers still answer | 400 | 6.9 s | 13.3 s | 16.5 s |
| **Followers notice that their news is stale** | 400 | 3.8 s | 6.9 s | 7.9 s |

The first try failed because the trickle itself can last ten seconds, and whatever the leader could say about it waits in the same queue. So the follower
now judges alone. Its answer to a heartbeat carries its own tick, and the next heartbeat repeats that. If the tick that comes back is 3 s old, the
leader is as good as silent. No two clocks are compared, and it still takes a majority to replace the leader.
