# The last campaign

What was run at `c5a8331`, and what it found. One change to a node came later: the longest wait for a replay is 41 s, not 45, since [a test failed](80-bugs-found.md).
After that only the tests were run again, and the audit, whose 30 plans held with seed 6.

| Run | Result |
| --- | --- |
| Simulator, seeds 1 to 10,000 | No violation. The longest wait of a message was 8.5 s, and the worst time under the `disks` check 11.1 s. |
| `keelhaul chaos --program bin/testbed --faults 1000 --clusters 8 --seed 1900`, keys on | 1,019 faults on 24 clusters and 1.7 million messages: no violation. The longest wait was 7.0 s. |
| `keelhaul drill pause storm split`, keys on: 300 processes on one machine, 500 sends a second | Every limit met. Longest waits 2.3, 0.2 and 4.5 s. The smaller side stopped after 4.1 s, and all shards served 3.1 s after the heal. |
| `keelhaul drill join drain rolling`, and `grow`, likewise | Every limit met. No wait was over 220 ms. |
| `keelhaul drill split-directory --hold 5m --load 6000`, likewise, three times | Every limit met. All shards served 14.9, 12.4 and 10.9 s after the heal. |
| `keelhaul drill split-long --nodes 100 --load 26700 --rate 340 --hold 140s --insecure`, three times on 24 cores | No wrong answer. **One run took 15.1 s after the heal, and [that is not fixed](308-figures-of-earlier-engines.md#heals-on-a-full-machine).** |
| The [outside audit](81-an-audit-from-outside.md#the-fifth-full-run), `make audit SEED=5` | All 30 plans held, over 297 faults. |

Nothing was repeated on separate machines. A first try, at `8d8564f`, ended when a drill [missed its 15 s](69-a-heal-that-fed-on-itself.md).

## The campaign at `3e165e6`

Runs marked *earlier* lack that commit, which only concerns clients whose quickest answer is slow.

| Run | Result |
| --- | --- |
| Simulator, seeds 5,001 to 10,000; *earlier*, 1 to 5,000 | No violation. The longest wait was 12.1 s. |
| `keelhaul chaos --program bin/testbed --faults 1000 --clusters 8 --seed 1700`, keys on | 1,014 faults on 24 clusters and 1.6 million messages: no violation. The longest wait was 6.0 s. *Earlier*, with seed 1600: 1,023 faults, likewise, and 7.5 s. |
| `keelhaul drill pause storm split`, keys on: 300 processes on one machine, 500 sends a second | Every limit met. Longest waits 2.2, 0.2 and 3.8 s. The smaller side stopped after 3.9 s, and all shards served 2.8 s after the heal. |
| `keelhaul drill join drain rolling`, and `grow`, likewise; *earlier* | Every limit met. No wait was over 173 ms. |
| `keelhaul drill split-directory --hold 5m --load 6000`, likewise | Every limit met. All shards served 14.2 and 13.8 s after the heal, in two runs; *earlier*, 13.3 s. |
| `keelhaul drill split-long --nodes 100 --load 26700 --rate 170 --insecure`, three times; *earlier* | No wrong answer. **One run took 17.5 s after the heal, and three of a harder variant up to 18.1. See [68](68-a-refusal-is-dear.md).** |
| The [outside audit](81-an-audit-from-outside.md), `make audit SEED=4` | All 30 plans held, over 305 faults. A separate check of clients on slow links found no wrong answer, but [waits of 18 s](81-an-audit-from-outside.md#clients-on-slow-links). |

## The campaign at `73c0c03`

| Run | Result |
| --- | --- |
| Simulator, seeds 1 to 10,000 | No violation. The longest wait was 10.5 s. |
| `keelhaul chaos --program bin/testbed --faults 1000 --clusters 8 --seed 1500`, keys on | 1,016 faults on 24 clusters and 1.5 million messages: no violation. The longest wait was 6.4 s. |
| `keelhaul drill pause storm split`, keys on: 300 processes on one machine, 500 sends a second | Every limit met. Longest waits 3.1, 0.2 and 4.5 s. The smaller side stopped after 4.0 s, and all shards served 5.3 s after the heal. |
| `keelhaul drill join drain rolling`, and `grow`, likewise | Every limit met. |
| `keelhaul drill split-directory --hold 5m --load 6000`, likewise | No wrong answer. **Everything stalled at the heal, and the last shard served after 26 s.** That has [since been fixed](64-a-heal-with-no-time-to-spare.md). |
| The [outside audit](81-an-audit-from-outside.md), `make audit SEED=2` | All 30 plans held, over 299 faults. |
| [300 nodes on separate machines](308-figures-of-earlier-engines.md): the target load, a pause and the long cut | No wrong answer, and no promise broken. |
| [Real loss of power](50-real-power-loss.md), one change earlier: five machines, three times one and five times all. For a minute one had a slow disk | None wrong of 42,313 recorded messages, or of 100,200 of the benchmark's. The longest wait was 6.0 s. |

A first try, at `84129ed`, was ended after 5,000 seeds, since the audit and a drill had each found something to mend. One of those seeds had failed.

**Seed 4637 ran the checker out of memory.** Many reads had waited through a fault, and Porcupine tried every subset of them before it saw that an order was doomed. A search that
explodes is often the sign of a history that is really wrong, and a changed program may take another course, so to pass the seed again would have proved nothing. We took the failing
program, disabled only that search, and saved its history. The model now rejects a doomed order at once; the history was the same to the byte, and holds. Someone else compared the old search,
the new one and brute force on 281,355 small histories, a third of them wrong, and they always agreed.

## The campaign at `4e5af09`

| Run | Result |
| --- | --- |
| Simulator, seeds 1 to 10,000 | No violation. The longest wait was 11.5 s. |
| `keelhaul chaos --program bin/testbed --faults 1000 --clusters 8 --seed 1400`, keys on | 1,020 faults on 24 clusters and 1.4 million messages: no violation. The longest wait was 8.1 s. |
| `keelhaul drill pause storm split`, keys on: 300 processes on one machine, 500 sends a second | Every limit met. Longest waits 2.2, 0.3 and 4.1 s. The smaller side stopped after 3.9 s, and all shards served 4.6 s after the heal. |
| The [outside audit](81-an-audit-from-outside.md) | 18 plans held. Of seven more, one found a wrong figure in the documents. |

## The campaign at `09667a5`

It ran one change earlier, at `09667a5`, and is the reason for that change.

| Run | Result |
| --- | --- |
| Simulator, 9,868 seeds | **One failure**, seed 6266: a wait of 15.3 s under packet loss. The system was at fault, and [far more often](12-neither-dead-nor-well.md#a-leader-whose-words-come-late) than one run in 10,000 suggests. |
| `keelhaul chaos`, keys on | 1,148 faults on 48 clusters: no violation. |
| [Real loss of power](50-real-power-loss.md): twelve machines, five times one and five times all | None wrong of 57,801 recorded messages, or of the benchmark's beside them. The longest wait was 5.4 s. |
| [300 and 1,000 nodes on separate machines](308-figures-of-earlier-engines.md) | No wrong answer. One wait of 17.4 s, after a cut of five minutes at full load. It has [since been fixed](49-sharing-a-host-at-a-heal.md). |

The rest of this entry is from a still earlier campaign, at `fd42aeb`.

## Seed 9589, where the test was wrong

The first 10,000 runs ended with one failure: a message waited 15.3 s, against 15. Two of five
nodes had no power, and the shard had kept its host throughout. The message was the last of a chain
of five. The load moved to the next node after every answer that was not final, so after each 425 it
left a working node and spent 1.3 s on each dead one. The links did that one after another. Each
succeeded within 110 ms of reaching a live node with its predecessor applied.

No cluster can answer for a machine that is off, so we changed the load and left the limit: it now stays
with a node that answers 425. Someone else checked that this is as strict, by planting a 25 s delay in
failover. Old and new flagged the same 24 of 90 seeds. They also found that no send was now retried
elsewhere after a 425, so a 425 to the first attempt still moves on. The whole campaign was run after each of the two
edits, and passed both times.

They noticed, too, that a planted stale 425 and a planted missed wake-up escape both loads. The first has a
test of its own, `TestCutOffHostCallsNoPredecessorMissing`. The checker has since learned to see both.

## Three hundred empty nodes filled a disk

Pebble reserves a full write buffer's worth of disk for each log, and a new store has several: 190 MB a
node. The reservation is now capped at 4 MiB, and a lightly used node takes 25 MB.
