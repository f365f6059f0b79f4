# An audit from outside

## Why

The checker and the system grew up together, so they may share a misreading. A second recorder and checker were
written from the promises alone, sharing no code with the other tests. They were kept apart at first, and are now [test/audit](../../test/audit).
They drive real processes over HTTP: clusters of 3, 5, 6 and 7 nodes, with and without machines and zones, through kills,
pauses, empty and old disks, cuts in one or both directions, and overload.

It can fail. Eighteen forgeries of a real record are each caught, and so were builds without the read barrier and the
lease, without the id record, without the wait for a predecessor, and without the disk's identity and witnesses.

In three passes of about 200,000 to 270,000 successful sends each, no turn was lost, repeated or out of order, and no
read was stale. Outside the overload, no actor that had a majority waited more than 3.7 s. But it found two untruths,
both in answers that our own checker does not judge.

## A 425 is a read

For about a second after a cut, the old host said "the predecessor has not been applied" of messages that the new host had
applied and acknowledged, and even to retries that were themselves applied. That was 8 of 2,920 such answers.
Reads confirm the lead with a majority, and we had not seen that this error is one.

- *Confirm whenever a message is set aside.* Pipelined senders have that happen all the time, for a millisecond.
- *Confirm at the deadline.* No time is left for the round trip.
- *Confirm halfway through the wait,* and answer 503 if that fails. Chosen; the others were not measured.

Afterwards, 0 of 7,403. Test: `TestCutOffHostCallsNoPredecessorMissing`.

## A node came back to life

When a node restarted on an old disk, its peers' `under_replicated` went 32, 0, 32. The zero lasted about 0.4 s, and
zero tells an operator to take the next disk. The checker passed this at first; we saw it on reading the record, and then
wrote the check, which failed on all five records that we tried it on.

Each start of a node is a separate member to gossip, and the latest is the one that counts. The life on the old disk
was convicted and left within half a second. The killed life before it was still listed, as willing, and took its place.

Ignoring earlier lives for good would hide a node whose clock was set back. So a life that has left outranks them for
4 s. Afterwards the check held on all six clusters. Test: `TestALifeThatLeavesDoesNotReviveTheOneBefore`.

## A failure that we put down to the machine

In the last pass, answers under overload came up to 3.9 s after their `Keelhaul-Timeout-Ms`. The machine had a load of about 100 on
32 cores. In the worst 1.9 s, a one-byte sync took 1 s, and the threads of one node, which ran four at a time, stood in the
kernel's run queue for 7.7 s. With the same binaries at a higher priority on the same busy machine, the worst was 0.5 s. So the
time-out needs a processor to keep it, and the check stays as it was.

## The repeat

After what we took for the last fix, someone who had written none of the code ran the audit again, on processors that were not starved.
The time-out held, with 0.4 s over at the worst. But **the node came back to life again**: on one peer of five, `under_replicated`
went 16, 0, 16, with the zero seen twice in 0.13 s. No turn was affected.

Our fix had relied on two rumours arriving in order: a life's word that it has left, and gossip's verdict that it is gone. The record suggests
that this peer got only the second, and a test of the census alone then showed the fault. Now a condemned life counts as having left whenever an
earlier one is still listed. Test: `TestACondemnedLifeDoesNotReviveTheOneBefore`. With that fix and the same seed, every check held,
over 257,145 successful sends. The race is rare, so the test is better evidence than that pass.

We also recorded five more clusters, for promises that the audit had left out. These figures are from the fixed code.

| Under load and kills | What held |
| --- | --- |
| Keys on, rotated in three steps, and a token revoked | 6,754 requests were rightly told 401 or 403, and no forbidden one was served or applied. |
| Watches, resumed through any node | Each gave its actor's journal, whole and once. 191 streams carried on across a change of host. |
| Listings | All 357 had each of 100 standing actors once, and no actor twice. |
| A retention of 14 s | No id or turn went early, with 1,675 repeats in the last 1.5 s. `KeepID` ids outlived it, and others expired. |
| A backup of four nodes, with one killed during it, restored to five | Each history was a start of the old one, with all that was acknowledged before. Tokens rose. Sending the rest again applied it once. |
| Three rolling restarts by SIGTERM | Every exit was 0, and every check held. |
| Growing from three nodes to seven and from 12 shards to 48, then draining and removing three | Every check held. |

One check failed in both runs. At first we changed the document, and later the code. Three forbidden requests in all got 503 where
[security](../../docs/security.md) said 401 or 403, from a node that was opening its data folder and served nobody. The first run also showed three mistakes
in the new recorder: it wanted a drained node to be `alive`, left stray sends out of its totals, and killed a node only after the backup had ended.
A fourth correction accepts 422 for cents that are not positive. A second reader found that none loosens a check, though the sends that
wake actors now avoid the checked ones, which is coverage lost. Seven forgeries of the new records were each caught.

## Every promise

That left out mixed versions, parked messages, collections, `recover`, S3, an interrupted restore, the client libraries and bad disks.
So the audit was rewritten as `make audit`, with those added, keys on everywhere, and the earlier limits and faults kept.
[Its page](../../test/audit/README.md) lists each promise with its check. The first records of its 18 plans, from several commits, had 257 faults and
563,087 successful sends, and all 62 forgeries of them were caught. Three of the new plans each found something.

| Plan | What the record showed | Since then |
| --- | --- | --- |
| `disks` | A node whose newest log was corrupt started empty, and said nothing. By hand, one flipped bit took a cluster of one from position 40 to 18. | It exits 1 ([25](25-when-the-disk-fails.md)), and the plan holds. |
| `recover` | An empty disk was admitted while a dead node left some shards no majority without the old one. | It is refused, and the plan holds. |
| `upgrade` | A send was told 404 by an old host, and was applied 25 s later by a new one that had been cut off. One in 38,724, in one run of two. | Fixed in `a443756`: such a denial is now 503 ([47](47-where-features-meet.md)), and the plan holds. |

**`deadline` failed.** We had four cores of a busy machine. With up to four clusters on them it failed in seven plans, and with one
cluster in two: five answers, up to 1.5 s over, after all nodes restarted or under overload. Of that, 0.6 to 0.9 s was the TLS handshake, which
a node cannot count and the check does. Counted from the connection, none of the five was over by more than 0.7 s. The check stays as it was.

The audit was wrong four times itself.

- It called a node down that was running on an empty disk.
- It expected a disk that a recovery had given up to be set aside. The documents say only that it cannot rejoin.
- It ended the old cluster of a backup with letters still parked, and then missed them.
- It took what a recovery keeps for a start of what had been committed. But a survivor that was cut off as host keeps turns that it could
  not commit, at positions where clients had seen others. Their senders had been told "unknown", so no promise is broken,
  and [the documents](../../docs/recovery.md#forced-recovery) now say so. That took two runs to mend, since two checks had assumed it.

A second reader found the first three sound, and a hole in the fourth. We took that record and turned the cut-off host's 503 for such a turn
into a 200, and the audit passed it. `recover` now checks that those turns were shown to nobody. It catches that lie, and holds on the
true record and on a new run. The rewrite had also lengthened five plans' rest between faults from 1 s to 1.5 s, and stopped asking whether a revoked watch had ever been served. Both are as they were.

After `deadline` failed, the default went from a cluster for every two processors to one for every four. On 32 that is eight at once, where the
first audit ran seven, but `contract` now runs alone.

## The full run

With the code frozen, someone who had written none of it or its tests ran `make audit SEED=1` once, at `4e5af09`. It had 32 cores, less one
that another test was using. **All 18 plans held**, over 265 faults and 566,621 successful sends, and all 62 forgeries were caught. Nothing failed, and nothing was run again.

| Check | Facts judged | Worst | Limit |
| --- | --- | --- | --- |
| `deadline` | 997,533 | 0.5 s over | 1 s over |
| `resume` | 156,612 | 4.0 s | 15 s |
| `mail` | 105,738 | 2.2 s | 15 s |
| `timers` | 95,808 | 1.5 s | 15 s |

So `deadline` holds, unchanged, where there are processors to spare. On starved ones it did not, and nothing was mended for that.
The 404 of `upgrade` was a race, so its test is better evidence of the fix than this pass. The same reader listed the promises
afresh, and added six rows to [those that the audit leaves out](../../test/audit/README.md#what-is-not). Lossy links matter most, since the last change was made for them.

Two late changes had been seen only by their authors.

- *The stricter tests* (`72bfb12`) are right. In the new record of `recover` we again turned a cut-off host's 503 into a 200, and the new check alone caught it.
- *Giving up a leader whose news is stale* (`4e5af09`) cannot cost an answer: it only frees a follower's vote, and reads are still confirmed by a majority.
  We tried 22 cases in virtual time, with the rule and without: followers cut off, muted, restarted or slow to sync, and round trips to the leader of 0.6 to 3.2 s, each idle and busy.
  The leader kept or lost its shard alike in all. Without the rule its own test fails, at 17.8 s.

## Seven more plans

Another reader who had written none of the code then added plans for what a client's history could still show, and left the earlier plans and checks as they were.
Each was run once, on the code of `4e5af09` with seed 1, up to three at a time on 12 cores. They took at most 82 s each. The kernel had no netem, so a slow link goes through a tunnel device in the recorder.

| Plan | Longest wait of a probe; the limit is 15 s | Result |
| --- | --- | --- |
| `bad-links` | 4.6 s under loss, 3.1 s under delay | Held |
| `bad-links-five` | 4.5 s under loss, 4.3 s under delay | Held |
| `single` | 2.3 s when killed for 2 s, 4.4 s when paused for 4 s | Held, with binary state too |
| `two-zones` | 1.6 s | Held |
| `slow-actors` | 0.2 s | Held. Each node had 4 calls open at the most, as allowed. |
| `watchers` | | **Failed** |
| `watchers-2gib` | 0.05 s | Held. The stalled watcher lost its seat after 30.2 s. |

**A node admitted its 4,097th watcher,** where [the API's page](../../docs/http-api.md#watch) promised 429 by default. Three later cases, which need a full node, failed with it. No answer was wrong.
By the code, the limit is one for each 512 KiB of `--memory`, and at least 1,024. The default memory follows the machine, so that is 8,192 on this one and 1,536 on one of 1 GiB.
`TestWatchersAreBoundedAndKeepNobodyElseOut` asks only for some limit of 5,000 or less.

The limit is meant to follow the memory, since that is what it protects, so it was the page that was wrong. It now gives the rule, and the plan
asks for exactly 8,192 with the same cases. `watchers-2gib`, added after the failure, tries the rule at a second size.

## After the last changes

The log writer, rest and the return from a cut all changed after that. A reader who had written none of it read those changes, and added four
plans for what takes minutes to come about. Each ran once at `84129ed` with seed 2, on four cores.

| Plan | Successful sends | Longest wait | Result |
| --- | --- | --- | --- |
| `rested` | 14,583 | 1.2 s | Held |
| `dozing` | 16,061 | 1.4 s | Held |
| `long-cut` | 59,880 | 4.2 s | Held |
| `long-cut-five` | 39,780 | 4.2 s | Held |

**A node came back to life once more.** *Behind* had been tested after cuts and restarts, but not pauses. So we paused one node of three under load, and
asked the others every 3 ms. After one of ten pauses of 8 s or more, both counted 4, 0, 4 and 0 shards as under-replicated, with the false zero
lasting 0.2 s. By the code, a node that wakes can answer gossip with its old profile before it has noticed that it was away. After each of three
pauses of 3 s it never showed as behind, though after two it was listed as dead. No turn was affected. It is [mended](#the-second-full-run).

Two tests had become weaker.

- `TestStampsReachNodesWithoutASeat` had gone from 5 s to 20 s. The old limit was wrong: peers are drawn at random, and in 11 of 600 runs the last was
  reached later than 5 s. But the first, which is all that a newcomer needs, always was within 0.25 s. The test now allows 1 s for that.
- The turnstile's test no longer had a small send turned away after 250 ms. `TestTurnstileKeepsNobodyWaitingLongerThanDocumented` does.

## The second full run

With the code frozen again at `73c0c03`, yet another reader who had written none of it ran `make audit SEED=2` once, on 32 cores. It took 514 s.
**All 30 plans held**, over 299 faults and 868,413 successful sends, and all 62 forgeries were caught.

| Check | Facts judged | Worst | Limit |
| --- | --- | --- | --- |
| `deadline` | 1,423,717 | 0.25 s over | 1 s over |
| `resume` | 281,443 | 4.8 s | 15 s |
| `mail` | 125,053 | 2.9 s | 15 s |
| `timers` | 151,958 | 2.1 s | 15 s |

Before that, the same reader checked four late changes.

- *Pauses* (`73c0c03`, [22](22-repair.md#a-replica-that-is-back-but-behind)). The 13 pauses above, played again, showed no false zero, and both peers called the node behind each time.
  They became the plan `pauses`. On the old code it fails in 8 views of 20: six went from dead straight to whole, and two had the false zero. On the new it held, in a trial and
  in the full run. The price is that the count stays up for at least 2 s after any return, where 0.5 to 1.2 s had been enough after a pause of 8 s.
- *A backlog that moves to its host* (`c7c5714`). A line changes lanes only between launches, and its host's lane never passes it on while the routes stand. But no test reached that branch.
  `TestBacklogMovesToItsHostInOrderOnceThatIsKnown` does, and fails without it. We also ran the client's random test of order with every line made a backlog and the routes
  changing at random: in 150 seeds, lines moved 1,274 times, and nothing was lost or out of order.
- *The checker's shorter search* (`77b0b1b`) is exactly as strict. It drops only orders in which a position would have to fall, and the old model accepted none of those.
  The old search, the new one and a trial of every order agreed on 281,355 small random histories, of which 103,836 were illegal.
- *The test of stamps* (`b4aed59`) is sound. In 9 of 600 more runs correct code missed the old 5 s, and the first stamp always came within 0.26 s. The test failed
  10 times of 10 when a newcomer heard nothing, was not heard, or heard nothing for 2 s. Only the wait for the *last* peer is looser than it was.

## The third full run

Another reader who had written none of it read the changes from `5cdf092` on, and ran `make audit SEED=3` once at `bc4f989`, on 32 cores. It took 522 s.
**All 30 plans held**, over 303 faults and 880,669 successful sends, and all 62 forgeries were caught. The worst `resume` was 5.4 s.

**Allocating write buffers at start had made a restart take 107 syncs, in place of 17.** With each sync slowed by 200 ms, a killed cluster of one
answered after 18.8 s, and after 3.3 s with `--memory 1GiB`, which allocates nothing early. `bc4f989` limits the time spent on it, and gave 5.3 s.

The drills' handling of a failed reading (`74cc654`) is as strict as it was: such a reading still fails the drill.

### Clients on slow links

No plan slows a client's own links, so a program that is not kept here did. Five nodes with keys and the default memory took fees from two Go clients
at a time, and many sends were given too little time on purpose. In no run was a message lost, applied twice, out of order, or applied after it was said not to be,
and no read was stale. But some waits were too long. Each row below is one run, of which all but one were on two cores.

At 300 sends a second, one node was paused for 22 s at each of three round trips. The longest waits:

| Client | 600 ms | 800 ms | 1,100 ms |
| --- | --- | --- | --- |
| `5cdf092`, which knows nothing of congestion | 5.1 s | 6.5 s | 8.9 s |
| `6ab9545` | 6.1 s | 9.5 s | **15.9 s** |
| `3e165e6`, which does not count distance | 3.9 s | 7.7 s | 10.9 s |
| `3e165e6`, on links that were fast at first | 5.0 s | 10.4 s | 11.2 s |

At 2,000 a second and round trips of 450 to 800 ms, the keys were rotated while nodes were killed, also as they started, and paused.

| Client | One node paused for 17 s | From the waking of two, paused for 12 s | Waits over 15 s |
| --- | --- | --- | --- |
| `5cdf092` | 8.0 s | **18.4 s** | 356 |
| `bc4f989`, on 32 cores | **15.2 s** | **17.3 s** | 64 |
| `3e165e6` | 11.2 s | **18.3 s** | 46 |

So a congested client still takes longer than the old one to get past a paused node. The wait after the heal is older, and is not fixed.
In the three late lines that we looked at, the actor answered within 10 s of the heal, and its backlog then went a few messages at a time, as `InOrder` has it.
These links are slower than the 200 ms that the default `AttemptTimeout` is meant for.

## The fourth full run

The client had changed since, so yet another reader ran `make audit SEED=4` once at `3e165e6`, on 32 cores. It took 520 s.
**All 30 plans held**, over 305 faults and 876,841 successful sends, and all 62 forgeries were caught. The worst `resume` was 5.3 s.

No plan slows a client's links, so this run says little about the change itself. By reading, it affects only when requests are made and how long they are given.
But the quickest answer is one for all nodes, and is never forgotten. A client with one near node and many far ones, or whose links
become slower for good, still takes distance for congestion. One that starts during congestion does not notice it until it has seen better.

## The fifth full run

**Slow links again.** After [68](68-a-refusal-is-dear.md), a new reader repeated the check above at `905d9e4`. No answer was wrong in some 306,000 sends, all 15 forgeries were caught, and no wait was over 15 s.

| Longest wait | Before | Now |
| --- | --- | --- |
| From the waking of two nodes | **18.3 s** | 13.1 s |
| Past one paused node | 11.2 s | 7.1 s |
| The same at 600, 800 and 1,100 ms | 3.9, 7.7, 10.9 s | 3.9, 5.4, 11.0 s |
| On links that were fast at first | 5.0, 10.4, 11.2 s | 5.0, 10.6, 12.2 s |

That check failed a precondition of its own, since its client was congested in only 198 of 423 readings. So it tried congestion less than it meant to. It was not run again, and the client has changed since,
for the [three mistakes](68-a-refusal-is-dear.md#what-that-broke) that this reader and the next found.

**The audit.** After [69](69-a-heal-that-fed-on-itself.md), one more reader who had written none of it listed the promises afresh, which added two rows to those left out, and read the changes.
That found a replica that could be put off after it had been called whole, which `c5a8331` mends. The edited tests are as strict as they were, and their new cases fail on the old code.

Then that reader ran `make audit SEED=5` once at `c5a8331`, on 32 cores. It took 519 s. **All 30 plans held**, over 297 faults and 852,755 successful sends, and all 62 forgeries were caught.

| Check | Worst | Limit |
| --- | --- | --- |
| `deadline` | 0.34 s over | 1 s over |
| `resume` | 4.8 s | 15 s |
| `mail`, `fees` | 2.5, 5.5 s | 15 s |
| `timers` | 1.7 s | 15 s |

With seven nodes at the most, it says little about what 69 changed for hundreds. Only the drills try that.

One small change followed (`e9a02c1`), so another reader ran it once more, with seed 6. **All 30 plans held**, over 298 faults and 867,738 successful sends, and all 62 forgeries were caught.
No plan's cut is long enough to reach that change, which ends a replay's wait at 41 s. An eighth of the longest-absent replicas now begin together at that moment, and we have not run that on many nodes.

## Hostile work and overload

Two promises were added: nothing that a client sends and no handler's bug loses data or stops others, and overload ends with its cause, within `--memory`.
A reader who had written none of that work listed the promises afresh, and added six plans and four checks: `fatal`, `limits`, `flood` and `memory`.
Two of them take no word from the runtime. A fatal handler leaves its message's serial in a file before it ends the process, and the peak of memory is the kernel's.
Thirteen new forgeries are each caught.

Every run is below, all with seed 7. The first had 32 cores, on a machine whose load was 55 to 200. The second, at `57bcb3b`, was to time each plan
on two cores, which the recorder and other work shared. The floods ran a third time at `a45497c`, when the load had fallen to between 10 and 26, to tell the system's faults from the machine's.

| Plan | Busy machine | Two shared cores | Quieter machine |
| --- | --- | --- | --- |
| `fatal` | Held | **Failed**, in 156 s: `deadline` once, and the retry below. With that changed it held, in 79 s. | |
| `fatal-five` | Held | **Failed** likewise, in 172 s. With the retry changed, `deadline` **failed** 7 times, in 89 s. | |
| `large` | Held | Held, in 84 s | |
| `hostile-bytes` | Held | **Failed**, in 95 s: `deadline` 7 times | |
| `flood` | **Failed:** `deadline` once | **Failed**, in 101 s: `deadline`, `resume`, `flood`, `contract` | **Failed:** `deadline` 108 times |
| `flood-large` | **Failed:** `memory`, `flood` | **Failed**, in 87 s: those, and `deadline`, `resume`, `fees`, `timers` | **Failed:** `memory`, `flood` |

In no run was a turn lost, repeated or out of order, a 429 applied or without `Retry-After`, a fee left uncharged, or an innocent message parked.
No fatal message killed more than two nodes of three, or three of five. Every send was served from 5 s after each flood.
`workflows`, `libraries`, `backup-s3`, `watchers-2gib` and `contract`, which the changes touch most, held once each on the busy machine.

What was found:

- **Large states and replies take a node past `--memory`.** With 256 MiB the peaks were 271, 408 and 315 MiB in the three runs. The 408 came before any fault.
- **They also crowd out another token.** Before any fault, 17%, 46% and 12% of the light caller's sends were not served, and on the quieter machine its 99th percentile was 1.0 s.
  Beside the flood of small sends that was 12 ms.
- **A flooded node answers late when a peer pauses.** On the quieter machine the worst answer came 1.9 s after its time-out, while the recorder woke on time.
- **On two cores a flood stops actors for more than 15 s.** Under `flood-large`, probes waited 19 s, charges 19 s and timers 17 s. Under `flood` a probe waited 45 s,
  and a sound handler of 5 ms got 500 seven times, as "still running from an earlier try". The recorder shared those cores, so some of the lateness there is its own.
- **On two cores, nodes that all start at once answer late,** by up to 1.7 s, as they open their data folders. Some of that was spent in connecting.

One failure was the audit's. It gave the retry of a parked message one second and wanted 500, but on two cores a sandbox took 1.6 and 2.5 s to start
and overflow its stack, and 503 is then the right answer. A fatal message's retry now has the default 5 s, and 15 s in all where it had 75.
