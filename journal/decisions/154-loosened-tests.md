# Tests that had been loosened

[Journal 146](146-a-review-of-the-changed-tests.md) lists tests that were changed after they failed. This is what became of those that stayed looser, and of some that had gone stale.

## Strict again

**A node that has cooled gets its shards back within 120 s.** The test had come to allow 150, because a probation of two minutes began only once the median of the rates had fallen.
The first probation is now 90 s, and the two tests in `internal/node/hosting_test.go` allow 120. The waits after a relapse are as they were.
The cost: a node that only looks well because it hosts nothing is tried 30 s sooner, once. The transcripts show the same moves, 30 s earlier.

**A thousand commits that overlap take 260 syncs at most, on seven replicas as on three.** The test had come to allow 300, on three. The code never needed that: it takes 254 to 256 on either.
The test still gives each sync 2 ms, since the present pacer gathers only what overlaps. With syncs of 1 ms it takes about 400, and with instant ones 1,000, which is by design.

**The drills bound how few shards a node hosts.** One that has shed none must be within 15% of the mean of its like, or one shard. That is the old bound, with "has shed" for "is hot".
A slow node still sheds all of its shards, by design. In one run each of `join` and `drain`, at 1,200 events a second, the figure was 0.85 of 1.48 allowed and 1.55 of 1.73.
Those 13 nodes shared three cores with an audit. They kept every promise, but missed the aims for waits by far, and `drain` the bound on how *many* shards a node hosts, with 2.45.

**Simulated seeds have turns of 8 MiB,** from 2,000,000 to 2,999,999, where every large plot tries the limit of a turn. `make sim` runs eight of them, for about a minute of one processor. No other seed has changed.
Of the first 40, 31 had such a plot and all kept every promise. The largest needed 2.3 GiB, of the 3 that a run may have without a collector.
We first tried all kinds of large plot, four times as often. One seed of 30 then needed 3.4 GiB, and kept every promise when given that.
The room for this came from less garbage, and from a copy of Pebble that [uses its buffers again](../../test/sim/sweep/pebble.go). Seeds 94 and 4081 had outgrown the limit, and fell to 2.0 GiB.
A row of 8 MiB is still too large for a small node's cache, so every read beside it makes a copy.

**The doctor's and the console's tests pass on a disk that is over 90% full.** Their nodes have file systems of their own, given root. On a disk that was 91% full both failed before, and pass now.

## Strict again, and expected to fail

**A stranded shard may change its host three times in the split drills,** and not four. It [sometimes took four](../bugs/cluster/bug-split-changes-host-four-times.md), which was a bug.

**Those drills may have no late answer,** as the floods may not. They used only to note them. We have not run them since; [`late_answers`](../../test/bugs/real/late_answers.sh) is an open bug.

## The old test was wrong

| Test | Why | Now |
| --- | --- | --- |
| `TestStampsReachNodesWithoutASeat` | It allowed 5 s to hear every peer. Peers are drawn at random, and sound code missed that in 41 runs of 2,000. No promise needs it: one stamp tells of a newer table. | 1 s for the first and 20 s for the last, in each of 40 runs; and **5 s again** in at least 32 of them. To ask peers in turn would make 5 s sure, but would change the course of every simulated seed, so we did not. |
| The size test's 2 GiB | With the least memory, a batch leaves replies out before the limit that the test is about. | The same checks. `TestBatchGetsAllItsRepliesInTheEndWithTheLeastMemory` has the same batch on the old nodes. |
| The audit's fatal retry, 5 s for 1 | It wanted 500 within a time-out of 1 s. A sandbox may need longer to start and crash, and 503 is then the documented answer. | It still wants the 500, and allows 15 s in all, where it was over 60. |
| The audit's `contract` | It timed its own work as the node's. | The same requests, limit and record. |
| The load after a 425 | It left a working node for dead ones at each link of a chain, and so timed its own detours. | The same 15 s. A caller that does go round all nodes after each 425 can still miss them: seed 9589 took 15.3 s. |
| The client's transcript `heal` | It is a record and no limit, and its last line is one phase of five distant clients that oscillate. When the wait there rose from 105 to 304 ms, goodput rose from 73 to 84%. | That line has 147 ms and 64%. The longest wait of the run is 520 ms, and was 521. |

## Still loose

| Test | How it is loose | What strictness needs |
| --- | --- | --- |
| `keelhaul drill flood` on reads | It fails, at first because [its load cannot make the flood](147-the-final-figures.md#a-flood-that-the-load-cannot-make). | More than a better load: [with one](#later-attempts) it still misses both aims. |
| `split-starved`, `pause` and the audit's `flood` on two cores | They miss an aim for speed in some runs. No limit of theirs was raised. | Not run again. |
| `make race` | It leaves out the tests of sheer volume that the Makefile lists as `BULKY`, which `make test` runs. | Minutes more. Under the race detector, on busy cores, those of `host` and of `replication` had not ended after 200 s, and had shown no race. |
| The simulator | It does not notice every broken safeguard. `make sabotage` names those, and each has a test of its own. | Faults aimed at each. That was [done for the sync before a vote](#later-attempts), and for no other. |

## Later attempts

The first two have [been checked](170-three-test-changes-the-balancer-and-listings.md) by somebody else.

**A node that is flooded with reads gives up its other shards again,** and the transcript is just as it was before `7fb0fee`. That commit lets a node take shards up to 1.5 times the replicas' mean load.
But an overloaded host takes few turns, so the mean fell until a peer with its ordinary load was over the limit. Beside a node that has been overloaded for 12 s, the limit is now at least 1.5 times the peer's own usual load.
No other transcript changed. The cost: a peer that is usually busier than its fellows may then take more than it did. This was run in the balancer's model, and [checked later](170-three-test-changes-the-balancer-and-listings.md#the-balancer-after-6c9203f).

**The simulator notices a vote that was not saved.** Its seeds from 3,000,000 on [restart a voter between two ballots](../../test/sim/ballots.go) of one term. The first 30 hold.
With that safeguard broken, 7 of them fail. In the three that we looked at, a replica found that its rows had diverged, and its node stopped. No client saw a wrong answer, which is what `make sabotage` asks for, so its row still goes by the aimed test.
`make sim` plays these seeds only if they are named.

**The flood of reads, with a load that keeps no goroutine for a read that waits.** Two workers for each connection took the reads from a queue. Each row is one run, with all three nodes on one core and the load on three, of a busy machine.

| The load | Requests a second | Goodput (aim: 90%) | The light caller's p99 (aim: 50 ms) |
| --- | --- | --- | --- |
| As it is | 6,100 | 25% | 539 ms |
| With the queue | 11,300 | 76% | 949 ms |

Neither had a wrong or late answer, and no node passed 210 MiB. So much of the loss is the load's, but the drill would still fail. The queue was not kept: a worker that waits to retry holds back new reads, so it is a milder flood than the drill's.

## The check of these changes

Someone who did not write them checked the five changes. None is looser than the test before it, and none needed mending.

| Change | Can it fail by chance? |
| --- | --- |
| The drills' aims | Not in CI. All three are targets, and `go test ./test/drill` holds only to promises. We read that, and ran no drill. |
| 260 syncs | In 200 runs on each of three and seven replicas, they took 254 to 256 syncs, and at most 554 packets of 600 and 1,660 of 1,800. |
| Stamps | Of 6,000 single runs 142 took over 5 s, so nine of forty would in about one test of three million. The limits of each run are far off: the first stamp took at most 0.26 s of 1, and the last 8 s of 20. |
| Turns of 8 MiB | Seeds repeat, and those below two million draw as before. All 245 runs of `make sim` kept every promise, with the fix for [lost news of hangs](../bugs/calls/bug-cut-loses-news-of-a-hang.md) in. |
| Disks of their own | The file systems are mounted nowhere, and end with the test's process. For a user who is not root the attempt is refused and the node keeps its folder, which we ran. |

`TestBugMoveFillsADisk` had a check that could not fail: it looked for `under_replicated`, which every answer has. It now asks whether the dead node still has its replica, and passed 20 runs. Nobody else has checked that change.
