# The last campaign

What was run after the last change to a node's behaviour (`4e5af09`), and what it found.

| Run | Result |
| --- | --- |
| Simulator, seeds 1 to 10,000 | No violation. The longest wait was 11.5 s. |
| `keelhaul chaos --program bin/testbed --faults 1000 --clusters 8 --seed 1400`, keys on | 1,020 faults on 24 clusters and 1.4 million messages: no violation. The longest wait was 8.1 s. |
| `keelhaul drill pause storm split`, keys on: 300 processes on one machine, 500 sends a second | Every limit met. Longest waits 2.2, 0.3 and 4.1 s. The smaller side stopped after 3.9 s, and all shards served 4.6 s after the heal. |
| The [outside audit](81-an-audit-from-outside.md) | 18 plans held. Of seven more, one found a wrong figure in the documents. |

## The campaign before it

It ran one change earlier, at `09667a5`, and is the reason for that change.

| Run | Result |
| --- | --- |
| Simulator, 9,868 seeds | **One failure**, seed 6266: a wait of 15.3 s under packet loss. The system was at fault, and [far more often](12-neither-dead-nor-well.md#a-leader-whose-words-come-late) than one run in 10,000 suggests. |
| `keelhaul chaos`, keys on | 1,148 faults on 48 clusters: no violation. |
| [Real loss of power](50-real-power-loss.md): twelve machines, five times one and five times all | None wrong of 57,801 recorded messages, or of the benchmark's beside them. The longest wait was 5.4 s. |
| [300 and 1,000 nodes on separate machines](../docs/scale.md) | No wrong answer. One wait of 17.4 s, after a cut of five minutes at full load. **That is not fixed.** |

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
