# A stranded shard changed its host four times

`split_changes_host_four_times`. It gave no wrong answer, and no promise names a number. The split drills aim at three.

**How it showed.** `TestBugSplitChangesHostFourTimes` cuts three of seven nodes off for 20 s, in memory and with no load, and heals them. In 6 of 96 such cuts some shard changed its host four times.
Three changes are due: the side that has most of the shard's replicas takes it over until its leases lapse, the heal brings a host, and then the preferred one.

**Causes.** We traced every election and hand-over, and found three ways to a fourth. The test's nodes tick at the same instants, which hides the last two.
So we also cut clusters whose nodes were started at random offsets, over links of up to 20 ms.

| The change too many | Fix | Test, in `internal/replication` |
| --- | --- | --- |
| On the smaller side the second in line won the election, and a second later yielded to the first, whose lease was running out too. | A leader yields to a preferred replica only once its node has been in touch with a majority since its election. | `TestLeaderElectedAfterACutYieldsOnlyOnceItHasMetAMajority` |
| A host whose lease lapsed handed over to a node whose own lasted some milliseconds longer. | The hand-over is made as before, but a node does not begin to host with under 250 ms of its lease left. | `TestHeirDoesNotHostForTheLastMomentOfItsLease` |
| A leader with no lease stops beating. After the heal it hosted again, and its first beat told the followers that their last reply was 16 s old. They took it for stale, and deposed it. | When it resumes it forgets those replies, and beats at once. | `TestLeaderThatResumesAfterAHealIsNotTakenForStale` |

The third also cost a change of host to many shards that had not been taken over.

| Cuts in which some shard changed its host four times | Nodes in step | At random offsets |
| --- | --- | --- |
| Before | 6 of 152 | not run |
| With the first fix | 0 of 384 | 7 of 160 |
| With all three, but no beat at once | not run | 2 of 256 |
| With all three | 0 of 336 | 0 of 320 |

The third test passes without the beat at once; see below for one that does not. The split drills were not run again.

**Cost.** A new leader keeps a shard from the preferred replica for as long as news of a majority takes, which is under a lease, and on a sound network less than it waited anyway.
A node whose lease is renewed only in its last 250 ms begins to host that much later. No message or format changed.

**What is left.** Over links so slow that two neighbours' leases end over 250 ms apart, the second way is still open. That breaks no promise: none names a number of changes, each is fenced like any other,
and the change too many comes on the smaller side just as its leases end, when its actors are to stop anyway.

**Attacked** by someone else, and it held.

- `TestBugSplitChangesHostFourTimes` passed 129 of 129 runs, which is 1,032 cuts: 16 on one thread, 69 on four and 44 on 32. Its outcome does depend on scheduling, so that bounds its failures only to about 2 in 100 runs. `make race` does not run it.
- `TestLeaderThatResumesOnASlowNetworkBeatsAtOnce` now fails without the beat at once.
- A leader whose lease comes and goes, behind a link that takes 6 s one way, does not keep its shard by forgetting replies. Another hosted within 3 s (`TestLeaderThatKeepsResumingOverASlowLinkIsDeposed`).
- By reading only: a lease stays in its last 250 ms only if round trips take about 3.7 s or more, and then it hardly holds anyway.
