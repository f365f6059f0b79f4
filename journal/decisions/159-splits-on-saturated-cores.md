# 159. Splits on saturated cores

We ran `keelhaul drill pause storm split-directory --hold 100s --load 6000`, 300 processes, on fewer cores than that needs. It missed promise 5's 15 s, by more than the code of `4401034` did.
This entry says what was measured, and how little some of it proves. The miss is the open bug [`overload_outlasts_heal`](../bugs/clients/bug-overload-outlasts-heal.md).
That entry has the profile, which came later. It blames the clients' handshakes far more than their detours.

## 300 nodes

Each row is one run. **All were saturated before the fault**, and the time that the machine's host withheld (*steal*, one sample each) varied, so they do not compare well.

| Commit | Cores, steal | Bystanders' p99 before ¹ | Larger side served (15 s) | All served after the heal (15 s) | Leases lapsed on the larger side |
| --- | --- | --- | --- | --- | --- |
| `4401034`, the split alone | 24, 8% | 10.8 s | 14.6 s | **25.3 s** | 12 |
| `5588e3a`, after the pause and the storm | 24, 3% | 72.7 s | **85.4 s** | **25.7 s** | 231 |
| `5588e3a`, the split alone | 24, 20% | [never healed](#a-heal-that-never-came); stopped after 400 s | | | |
| `8ebcda1`, the pause | 22, shared with builds | 283 s | stopped before the split | | |

1. Of sends that were due before the fault, however long after it they were answered.

The first two gave no wrong answer, and their histories held in all but `resumption`. At `5588e3a` the pause and the storm kept every promise and missed most targets: displaced actors waited up to 6.1 and 10.5 s.
In the last row the journals could not be collected, which the checker reports as violations of `fees` and `one-history`. That run shows nothing about them either way.

## A heal that never came

The third run's logs show the cut still in force six minutes after it began. Interrupted, the drill said only `context canceled`.

It cannot have hung on a node: each scrape ends within 10 s, so the readings before the heal take a minute at most, and `Go` blocks only at a gigabyte of pending messages.
One node turned a client away at 1,200 connections, but so did one in each of the first two runs (at 1,280 in the first).

**Most likely the drill's own process ran out of files.** All its clients are in it, and its limit was 20,000. The second run did report `too many open files`, for a scrape. A heal opens files to run `nft`. If that fails,
the drill notes it, waits three minutes for the cluster to be whole and up to three for each client, and only then reports. An interruption dropped what it had noted.
We lowered the limit of a drill of seven nodes for the 3 s around its heal, and got the same picture. The third run's own error is lost, so this is an inference.

An interrupted drill now says which steps had failed (`TestAnInterruptedDrillSaysThatItsHealFailed`). We found no fault of a node or of the client here.

## Is the new code worse?

Pairs ran at the same time, on four cores each of a busy machine, with `split-directory --load 1000 --rate 100`. The second pair of each kind swapped the cores.

**With cores to spare, no.** Twelve nodes, a cut of 20 s, one pair:

| | The nodes' CPU, whole run | For each of the load's 41,000 events ² | The drill's CPU | Open files, most: nodes, drill | Larger side served | After the heal |
| --- | --- | --- | --- | --- | --- | --- |
| `4401034` | 87 s | 2.1 ms | 34 s | 5,600, 5,300 | 5.8 s | 3.7 s |
| `5588e3a` | 88 s | 2.1 ms | 36 s | 6,000, 6,000 | 5.9 s | 3.6 s |

2. It includes the start, idling and the drill's other traffic, so it serves only to compare.

**Overwhelmed, probably yes.** 48 nodes, a cut of 30 s. The figures are in seconds, and the load had 45,000 to 51,000 events.

| Pair | Clients, nodes | Larger side served | After the heal | The nodes' CPU, whole run | Open files, most: nodes, drill |
| --- | --- | --- | --- | --- | --- |
| 1 | `4401034` | 63 | 19 | 200 | 15,000, 8,400 |
| | `5588e3a` | 78 | 31 | 237 | 15,100, 8,500 |
| 2 | `4401034` | 19 | 45 | 242 | 13,400, 6,700 |
| | `5588e3a` | 85 | 52 | 305 | 12,400, 6,900 |
| 3 | Old clients, new nodes | 59 | 16 | 218 | 14,200, 7,900 |
| | New clients, old nodes | 52 | 21 | 207 | 13,900, 7,400 |
| 4 | `e9dbffb` | 100 | 53 | 340 | 13,100, 6,600 |
| | The same, with clients that take no detours ³ | 89 | 39 | 291 | 14,300, 8,600 |
| 5 | `e9dbffb` | 67 | 25 | 277 | 13,600, 6,900 |
| | The same, with clients that take no detours | 62 | 20 | 237 | 14,300, 7,600 |

3. And send retries by the first message's node, not by that of the one that has failed most. Both came with [going round a host with bad links](../bugs/clients/bug-go-client-waits-behind-bad-links.md).

Every run missed both limits, and in every one the waits rose to tens of seconds when the load began, before the cut. None gave a wrong answer.
The new code was the slower in both pairs, by 7 and 12 s after the heal, and so used a fifth to a quarter more CPU in all. But the old code's own runs gave 19 and 63 s for the larger side, so 14.6 against 85 s at 300 nodes
is no measure of the difference. Pairs 4 and 5 suggest that a part of it is the detours: a client cannot tell an overwhelmed host from one with bad links, and what goes round must be forwarded.
Two pairs do not prove that, and we took no profile. The detours stay, since they fix a broken promise, and without them the limits were missed as well.

## What a starved drill gets wrong

The drill shares the cores. Its heals came up to 22 s late, behind its readings, so the larger side's figure often runs past the heal. And it notes the time of a cut or a heal *before* it starts `nft`, which can then take seconds.

So **it can report a minority that worked for over 5 s when it had not been cut off for so long.** In pair 4, `e9dbffb` violated `minority` with a turn 5.07 s after the noted time. But a send that was made 1.2 s after that time still crossed the cut,
and all 20 nodes of the smaller side lost their leases at 7.8 to 8.0 s, where other runs have 3.9 to 4.3. So the cut was at least 1.2 s late, which clears that turn, and probably nearly 4. The 5.05 s for the smaller side's last answer in the first run of 300 is alike: its leases ended at 4.7 to 4.9 s, and its last turn was at 4.6.
In pair 2 the drill saw an answer of `5588e3a` at 5.9 s. The last recorded turn there was at 3.4 s and the leases ended at 4.1; we cannot say whether the answer lay with the node or with the drill.

**Two more reports of `minority` cannot be cleared themselves,** though [three like them were](#against-the-true-time-of-the-cut). They came in two of the first five runs of the bug's script, on two cores (one with 24 nodes), which keeps neither logs nor history. A late cut would account for them, but we have not shown that for those runs.
We timed the call that makes the cut in four other runs on two cores. It returned after 1.8, 2.7, 4.5 and 12.1 s. The leases ended about 4 s after the noted time in the first three, and after 12.1 s in the last:
never as much as 4 s after the call had returned.

We left the drill's timing as it is. It errs towards an alarm.

## The change to the drill, checked

Someone who did not write `83954f3` read it, and found it **as strict as before**. No limit, timing, workload or seed changes. `try` now drops an error only once the drill is interrupted,
and `perform` then always returns an error, as it did. So no run that failed can pass. The new test passed 20 times of 20, and fails with the old `stage.go` ("it said only: context canceled").

It has one side effect, which was read and not run. `grow` stopped adding nodes at its first error, and an interruption used to give it one. An interrupted `grow` now starts all its remaining nodes, with no wait between them,
before it ends. It still ends, and fails. Its loop should also look at the context.

## Against the true time of the cut

We ran the script's drill again at `f6f7255`, two at a time on two cores each, and kept the logs and histories. A patch, not kept, had the kernel date the cut. The transaction that makes it also added an element with a timeout to a set,
and the first dropped packets added others. Their ages bound the cut within 0.04 s. Times below are in seconds from the earlier bound, which is the stricter.

Thirteen runs ended: twelve of 16 nodes (seeds 1 to 3) and one of 24. Two more left no history: one of 24 nodes was killed after 300 s, and we stopped the last.

**Three reported `minority`, and each was a false alarm.** They are the three whose cuts were latest.

| The cut was late by | Violations reported | The smaller side's last recorded turn: by the drill's time | By the true time | It refused work from |
| --- | --- | --- | --- | --- |
| 1.60 | 17 | 5.38 | 3.78 | 3.90 to 3.97 |
| 1.87 | 10 | 5.34 | 3.47 | 3.96 to 4.02 |
| 2.97 | 12 | 6.80 | 3.83 | 3.92 to 4.01 |
| The other ten: 0.01 to 1.02 | 0 | | 3.95 at most | 3.83 to 4.07 |

- **Turns.** No recorded turn of the smaller side came after 3.95 s. In five runs the nodes also logged the time of every turn that they released, the load's included. The last was at 3.93 s.
- **Requests made after 5 s.** Of those that went to the smaller side and ended before the heal, 8,888 got 503 and 20,086 no answer. None was served.
- **Fees.** Every recorded actor's journal was collected. There were 9,756 fees and as many charges, none missing or repeated. No ID had two turns, and every acknowledged send had one. `fees` and `one-history` held in all thirteen.

**The drill did note some answers after 5 s, to requests made before then.** It reads its clock when its own starved process gets to an answer.
For timed sends to stranded shards that was as late as 10.2 s. Those go in batches, and in the same five runs the nodes logged when they handed a batch's answer with any success in it to their HTTP server.
On the smaller side the last was at 4.22 s, so the delay arose after that.

**What this does not show.**

- One recorded send was made at 2.58 s, and its answer noted at 7.78 s. It repeated a message whose turn had run 7 s *before* the cut. The nodes did not log single answers, so we cannot say where that one waited.
- The run whose cut was 1.87 s late also counted four `answers from stranded shards after 5 s`. That takes in sends due from 3.13 s by the true time, when the smaller side could still work. We did not keep their times.
- The two earlier reports left no record. No run here failed to collect its journals, so the earlier report of `fees` and `one-history` did not recur, and says nothing either way.

To note the time after `nft` returns would hide real faults: the call came back up to 3.2 s after the cut was in force. The drill needs both times, or the kernel's.
