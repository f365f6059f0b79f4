# 358. The main job, chains and the upgrade, tried on real nodes

The default order now sends chains, and the baseline, the wire version, the timers' order and gossip have changed.
A tester who wrote none of that recorded what clients sent and got while real nodes failed. Nothing was lost, applied twice or misordered.

## What was run

Seventeen runs of one to six minutes began with three to seven nodes, each a process in its own network namespace. A run had four cores of a busy machine.
The faults were kills, clean stops, pauses, cuts, lossy and narrow links, power cuts, slow, empty and old disks, and storms of those.
Ten runs began on the real `5002eb52`. One stayed on it, one stayed mixed, and eight rolled to version 13, some with steps back, under faults.
In one of those the clients were of `5002eb52` too. Keys were uneven. The rig is not in the repository.

The first load was replayed through a model of its program: 1.32 million answers to sends, 1.24 million turns, 338,000 reads and 58,000 calls to a service.

| [Promise](../../docs/guarantees.md) | What the record showed |
| --- | --- |
| 1. An acknowledged message is applied once | Held. |
| 2. Nothing is seen before it is saved, and reads see all that is | Held. |
| 3. An actor has one history | Held. |
| 4. One sender's order holds, and a timer fires once, never early | Held. |
| 5. A minority refuses, and actors resume within 15 s | The longest wait was 5.5 s, where the fault left each shard its majority. Splits of five and seven nodes, and a reboot beside a dead node, made some actors, mail and timers wait for the fault's end, 18 s. The manual lists both. |
| 6. An empty or old disk catches up first | Held. |

The checker raised two more alarms, and both were the rig's doing. It took a planned panic for damage, since the log omits the value.
And one plan wrongly started `5002eb52` on a folder at version 13. That program refused to run, as it should, so the cluster stayed a node short.

Two runs raced the rise to 13, by switching the last node between the programs every few seconds. The old program served only while the table said 12.
At 13 it exited, or on an empty folder never got ready.

## Chains

Thirteen of the runs had a second load. Three Go clients shared eleven actors, each with up to 3,000 messages under way to one.
It had repeats of old ids and of unanswered ones, handlers that refuse, panic, say `NotYet` or turn slow, bodies of up to 1 MB, and callers that give up.
Each answer was compared with the actor's whole history, and each client's turns with the order of its calls.

| Calls | Turns | Repeats | Refused | `NotYet` | Handler failed | Left in doubt | Wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,773,165 | 4,163,932 | 566,755 | 141,605 | 2,738 | 1,886 | 5,004 | 0 |

With `vouches` made always true, the same check found 22 misorders in a short run.

Two things were seen and left:

- A repeat in the same chain can take the turn, so that the first call is told `Duplicate`. That befell 29 calls. No id got two answers without it.
- A quick actor that turns slow still has its long reach for one batch. In six tries with turns of 50 ms, the same client's messages to
  other actors waited up to 0.6-0.8 s in five, and 0.1 s in one. Under the client of `5002eb52` it was 0.1 s in five, and 0.6 s in one.
  The slow actor's own work took 5-12 s, against 8-20 s.

## The changed fault test

`rebootWithOneDown` now keeps the dead node down until the reboot is judged. Seed 12 was replayed before and after that change.

The test was wrong. It took a clean stop to last under 4 s, where the manual allows 30 s and `5002eb52` already waits up to 12 s.
Its replacement is as strict: the check, the draws and the limit of 15 s on a stop are the same.

But the stop did not take 11 s because a peer was catching up, as the commit says. That peer could not catch up:

1. n2 led shard 2, began a hand-over, and sent no heartbeats for 4.5 s. That is the length of `standBackFor`, in which the others are to elect.
2. n3 stood for election and was killed. n1 lacked three entries, so it could not win.
3. n2 had those, but was stopping, and so would not stand. It waited in `standsIn` for n1, to which no leader sent anything.

So the wait added about 9 s to that shard's outage. It takes two of three replicas going at once, and costs only time. The logic is that of `5002eb52`.
We left it: a shard also has no leader for a moment in every hand-over, so to stop waiting then would undo the safeguard.

## Tests that went with the gates of version 11

Two had become weaker, and are mended. The rest are as strict, or tested only a mix of versions that can no longer run.

- `TestInheritedIdsGoWithTheOthersAfterAnEnd` looked for the ids before any time had passed. It passed with ids that expired a minute early, and now fails then.
- The only test that named `Keelhaul-If-State` was deleted with its gate. `TestSendForActorsWithStateIsNotAppliedToOthers` takes its place.
