# A trial of the connector

**The question.** The connector's sources and sinks had changed (entries 336 and 337), and so had its client, which now sends chains (352).
A tester who wrote none of that ran it on real Kafka, PostgreSQL and nodes. All runs shared four cores of a busy machine, so the rates are rough.

| Run | What was seen |
| --- | --- |
| `make connect-drill`, 3 rounds, seeds 1 and 2 | 104,908 and 107,195 fees, each once and in order. |
| A topic sink of 3 parts. Its broker was killed 46 times as it wrote markers. As the sink mended, there were 50 more kills of the connector, the broker or both. | 54 aborts were begun. Each of 27,600 turns is in the topic once, in order, and no refill was asked for. |
| The same, with the connector of `5002eb52` killed as it mended, and this one started in its place | Twice the topic was whole. The third time the sink stopped and asked for a refill, as entry 337 means it to. |
| Hot keys, with ids from a header and by place; redeliveries, refusals, invalid and early records; kills and pauses of nodes and connectors | 220,479 events, each once and in order. Just the 2,112 bad records have letters. |
| The same, with handlers that panic too | The first run missed the script's 120 s to drain: one key lacked 15,713 events, and 195 letters were still due. Within 30 s more, PostgreSQL had the full count; the letters were not read again. A second run, with 300 s allowed, drained in 119 s, and all 346,959 events and 3,600 letters were right. |
| Nodes and a connector of `5002eb52`, then the changelog's steps, old letters put back, two restores with `resume` and `refill` | No record was lost or doubled, but for the first and last finds below. |
| `refill` killed at random, after an erasure and mostly a change of `parts`, 6 times | Table and topic ended equal to the cluster. Once the sink asked for the refill again. |
| 17 scripts of earlier finds, some with `ids: shared` added | All held. |

The script's check after the refill that ends a mending run was wrong in two of the three runs: it looked for `position` in a copied actor. In the third, all 200 actors were right.

**Chains.** 10,000 records for one key, with ids from a header, took 0.6 s where the connector of `5002eb52` took 4.4 s, on the same nodes. With 15% redeliveries it was 0.6 s and 4.7 s.
Both connectors slow down alike when records are rejected. With 1% invalid or early records a hot key gets 300 to 1,400 a second, and a handler that panics holds its key for about 2 s. That made the backlog above.

**Finds.**

- Two copies of a refusal's letter that the real `5002eb52` wrote counted twice. To derive the retry's id from the old headers is no fix: one that `5002eb52` had applied, under its own place, would count again in a replay. It is now a known issue.
- So is the older restore that a table of `5002eb52` hides. Its test is of the table alone. The shards' epochs do count that restore, but `--tokens-above` raises them too, so a fix by them would refuse some sound clusters.
- So is the refill that meets a former part's hanging cursor. It says that the sink is running, which misleads.
- The manual's retry of a refusal did nothing where the id comes from the record: the letter was refused again. With a new id it counted once, also after a restore. The manual now says so.
- The upgrade from `ids: own` to `shared`, for a message with `IDFrom`, counts as a change of rule, though no id changes. After a restore of an earlier backup, `resume` refuses that source, which waits for offsets to be set. The changelog now asks for a backup over a minute later.

A source that waits for `resume` also keeps its last complaint about the cluster on `/readyz`, after the cluster is back. That was left.

**The replaced tests** of entries 336 and 337 were read against their diffs. Each is as strict, or its demand was the guess that was removed.
One case is no longer tested: a letter of `79a1140c` that is put back for a source with `ids: own`. The new test names only the source with shared ids.
