# From Kafka to SQL

## The problem

In a trial as a freight company, the bridge from Kafka had to be written by hand, and took 42 s for 44,000 records. Changes sent on to a warehouse came a sixth out of order.
We wanted one program that applies each record once and in its key's order, at 80% of the Go client's rate, and takes the feed to a table, a topic or a webhook.

## The source

**Once and in order rest on ids, and not on the consumer group.** A paused member goes on sending after its partitions have moved, so exclusive ownership cannot be had. Every member starts at an offset before which all is
done, and sends in order under the same ids. Rebalances therefore wait for nothing, and the session can be the shortest that brokers allow.

| A record's id | Verdict |
| --- | --- |
| Topic's name, partition, offset | A topic that is made again counts from 0, and its records would be dropped as repeats. |
| With the topic's id | A broker that loses the end of a log gives offsets out again. |
| With the leader's epoch too | Exact in Kafka. But if another broker's epoch is not stable, a fee counts twice. |
| With the record's time instead | Chosen. |

The client pipelines an actor's messages only on the word that repeats come before all that is new. That holds within a partition. It fails for an actor in two, and for ids that producers choose, so those go two to a round trip.

Two things had to go into the Go client. A message that gets 401, or `unknown_message` in a rolling deploy, left its line, and the next could pass it before the connector heard: hence `Config.WaitOut`.
And a client that had not yet sent would have taken a restored cluster for its own: hence `Config.Cluster`.

**After a restore the source stops.** Each offset's metadata has the cluster's history. To rewind by itself would be right for plain ids, but would apply `ForgetID` messages twice, and would flood a cluster that was named by mistake.
To rewind by records' times is a trap, since producers set those and the source may have been behind. So the metadata has a thinned trail of how far the source had come when.

"Not yet" lets the key's later records pass, since the one that it waits for is usually behind it. Its offset stays uncommitted until it is applied or a dead letter.

## The sinks

A page and its cursor share a transaction, in PostgreSQL and in Kafka. A webhook may get a page twice. An expired cursor stops the sink until `refill`: after a restore the sink may be the only record of what was lost.
Our first version began a new copy whenever it had no cursor. That leaves for good an actor that was erased meanwhile, so a sink that has rows and no cursor now stops too, and a webhook gets a reset.

## What failed

- franz-go's `NoResetOffset` says that it starts at the beginning of a partition. In 1.22.6 it starts at the end. The drill passed all the same, since it produced only after the connectors had joined. Ten other tests did not.
- With four drills on four cores, the topic sink stopped for good after the broker was killed. We first suspected our reading of the cursors. The broker's trace showed otherwise: as it restarts, Kafka 4.4.0 finishes a
  commit while its partitions have no leader, takes them for deleted, and skips their markers. The transaction hangs, and so does every consumer of committed records. Kills aimed at that moment hung 6 of 36.
  To drop transactions would have lost the fence against a paused connector, and to write markers ourselves needs an administrator's rights. So a new owner asks the coordinator for the last outcome before it fences, and ends the
  hanging partitions in the same way with a transaction of its own. Five of the six were mended by its first form, which always aborted, and one by this. No test has had only some of the markers written.
- The source first seemed a fifth faster than the client: 33,000-38,000 a second against 25,000-30,000. That client drew random ids and had four times the room. With ids in sequence and equal room, the pairs were
  26,197 to 29,239, 32,552 to 31,768, and 28,584 to 29,369. All shared four cores with the nodes, so one connector's own ceiling is not known.

The drill fails if offsets are committed as they are fetched (box-0 had 5,477 of 8,132 fees), if ids differ between runs (13,548 for 9,916), and if records go in any order.

## What is left

An invalid record costs its key a second or two, since what was sent behind it waits out its time at the host. A key with 200 records a second, one in 600 of them invalid, barely catches up.
The cure is for a node to fail a rejected send's successors at once.
