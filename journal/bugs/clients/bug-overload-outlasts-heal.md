# On overwhelmed cores, a split costs far more than 15 s

`overload_outlasts_heal`. **Its largest amplifier is fixed, and it is still open.** It costs time; no answer is known to be wrong.

**How it shows.** [overload_outlasts_heal.sh](../../../test/bugs/real/overload_outlasts_heal.sh) has 16 nodes and their clients share two cores, at 1,000 events a second, and splits them for 15 s.
In two runs of two, of 95 and 109 s, the larger side had all served after 55 and 81 s, and every shard 27 and 55 s after the heal. It depends on the machine's speed, so it is marked `sometimes`.
So starved a drill may report other violations too, since it [cuts late](../../decisions/159-splits-on-saturated-cores.md#what-a-starved-drill-gets-wrong) or cannot collect the journals.
It first showed with 300 nodes on 24 cores: 26 s after the heal, and 85 s for the larger side. `4401034` misses the first as well, with 25 s. [159](../../decisions/159-splits-on-saturated-cores.md) has all the runs.

**Its reports of `minority`.** We dated the cut by the kernel in [13 more runs](../../decisions/159-splits-on-saturated-cores.md#against-the-true-time-of-the-cut). Three reported `minority`, and their cuts were 1.6 to 3.0 s late.
By the true time, the smaller side's last recorded turn in any run was at 3.95 s, it served no request made after 5 s, and each of 9,756 fees was charged once.
Some answers to earlier requests were noted after 5 s. Where the nodes logged them they had been written by 4.22 s; one recorded answer, at 7.78 s, was not logged. The two reports that prompted this left no record to check.

**Meanwhile.** Leave processors to spare, and keep the clients off the nodes' cores.

## Cause

The waits rise when the load begins, before any fault, and the heal adds a backlog. We profiled the script's drill with `perf`, and counted what its 18 Go clients did.

**Handshakes fed the overload.** `net/http` dials for each request that finds no idle connection, and finishes that handshake even if the request gets another connection first.
Once answers were slow, most requests found none. The sender allowed four to wait for one, and did not count the handshakes that they left behind.

- In the load's first 4 s the clients dialled 2,016 times, for 911 batches. TLS handshakes alone were about 15% of all the processors' time, and a third or more of the drill's process, where the clients are. Dials and accepts come on top.
- Attempts then timed out in silence, 3,100 to 4,200 of them in a run. Each closes its connection and marks its node as down, so the next needs a handshake and is forwarded. Many probes timed out too.
- The nodes reported next to no wait in their queues meanwhile, so no window shrank and no patience grew.
- The profile of `4401034` has the same shape. **So this is older than the detours.** Those began 235 and 267 times in a run, among 2,304 pairs of a client and a shard.
- Nothing else stood out on the nodes, before the heal or after: syncs, applying, turns and the peers' connections each took 5 to 8%. No shard changed its host over three times in the two runs that we looked at.

## Fix

In the Go client:

- Batches shake hands with a node one at a time, and one that has got a connection meanwhile does not (`inTurn` in [dial.go](../../../client/dial.go)). Reads, watches and probes do not wait.
- A sender starts no batch of first attempts while another has no connection (`linger` in [sender.go](../../../client/sender.go)). The messages gather for the next. Retries no longer count in that, since they may be trying a node that is gone.

Both starved a client behind a load balancer, and [were mended](bug-batches-queue-for-handshakes.md) for that case only.

Neither touches ids, order or time-outs. `TestBugHandshakesFeedAnOverload` had 26 handshakes under way with one node, and allows two. The transcript `sender/connections` checks the second part.
`TestAHandshakeThatHangsKeepsNoNodeOutOfUse` passes without the fix too, and is there because batches now wait for each other's handshakes.

In twelve runs of a first form, the clients dialled 1,900 to 4,200 times under the load, where two without it had 10,200 and 15,300. Silent attempts fell to between 65 and 1,500.

## The first case, again

Five rounds, in each of which the three ran at once, on two cores each. The cores changed from round to round, and the machine was busy with other work. Figures are seconds, and the limits are 15.

| | `4401034` | Before the fix | With it |
| --- | --- | --- | --- |
| The larger side had served | 104, 41, 32, 16, 103 | 10, 94, 28, 27, 112 | 30, 12, 9, 7, 98 |
| All had served after the heal | 72, 18, 12, 18, 76 | 47, 71, 14, 23, 82 | 16, 8, 15, 19, 70 |
| Bystanders' p99 before the cut | 22, 37, 13, 16, 98 | 6, 25, 14, 9, 87 | 5, 9, 3, 2, 15 |

So the medians after the heal are 18, 47 and 16 s, and for the larger side 41, 28 and 12 s. The runs vary too much to prove more than that the fix helps, and that the code is no longer plainly worse than `4401034`.
**Only two of its five runs met both limits, so the bug stays open.** No run gave a wrong answer. One of `4401034` reported `minority`, as did several runs of the trials below; we did not date their cuts. 300 nodes were not run again.

What is left: the cores are nearly full even when all is well, so a heal's backlog drains slowly. And the drill's callers by plain HTTP, which stand for any such caller, still open up to 200 connections a second once answers are slow.
[`heal_with_backlog`](bug-heal-with-backlog.md) failed as before, in one run. `late_answers` and `light_caller_refused` were not run.

## Cost

A far client opens its connections more slowly, and its messages wait longer until it has enough. This is a stream of 100 a second over TLS, in memory, after its connections had expired:

| Round trip | The longest wait in the first 3 s: before, now | And from 25 to 30 s |
| --- | --- | --- |
| 200 ms | 0.69 s, 0.77 s | 0.20 s, 0.20 s |
| 800 ms | 4.8 s, 6.5 s | 0.80 s, 1.16 s |
| 1,100 ms | 5.5 s, 7.8 s | 1.10 s, 1.82 s |

With a round trip of 1.6 s, which is over the default `AttemptTimeout`, the same stream took minutes either way, and longer now: up to 173 s against 135.
A batch that times out behind another's handshake counts as one that may have been applied, where its own failure to connect would have shown that it was not.
Seven nodes on three cores resumed as soon as before from a pause and a split, in one pair of runs. No format or protocol changes.

## Tried, and dropped

All but the first came on top of the fix's first form. By itself that had all served 4 to 22 s after the heal, and within 15 s in nine runs of twelve.

- **No detours.** In two pairs of runs with 48 nodes, all had served 39 and 20 s after the heal, against 53 and 25. That still misses, and would bring back [a fixed bug](bug-go-client-waits-behind-bad-links.md).
- **Detours only from a host that answered,** and not from one that was silent. There were about a fifth as many, for no clear gain: 14, 14 and 8 s, against 20, 11 and 13 beside them. A client whose own link to a host loses large packets would lose its way round.
- **Patience that grows with any slow answer,** and not only with a reported queue, with more time to connect. Silent attempts fell to between 4 and 560, but four runs took 11 to 23 s. One slow actor would triple the time that it takes to leave a paused node.
- **That, and keeping a silent attempt's connection** for its late answer. All of thirteen runs, in three variants, took 5 to 13 s, so it is the next thing to try. But it has the same cost in detection, needs a goroutine for each request,
  and the variants that we tested failed `TestBacklogMovesToItsHostInOrderOnceThatIsKnown`, for a reason that we did not find.
