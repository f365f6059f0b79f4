# 542. A checksum in the memtable, and what no check can do

## The problem

`diverged_replica_hosts`: bad memory changes a row of one replica, which hosts before the background comparison comes by. [Decision 411](411-a-diverged-replica-can-still-host.md) lists the options. **One part is now prevented, one cannot be, and the bug stays open for the rest.**

## Prevented

A row lies in the memtable for seconds or minutes, and had no checksum until its flush, which then sealed whatever it found. That is where rows wait longest on their way to the files.
Each version now has a CRC-32C, made from the batch and not from the copy, so a stuck cell shows too. It is checked when a read finds the row, when a scan passes it, and at the flush.
A mismatch ends the process. The log has the sound row, so the next start needs no rebuild. No format changes.

`BenchmarkEvent` writes three rows an event. Three alternating runs on four cores of a busy machine, in ns:

| | Before | After |
| --- | --- | --- |
| Small cluster | 1,550; 1,623; 1,448 | 1,719; 1,772; 1,546 |
| Large cluster | 1,704; 1,643; 1,516 | 1,673; 1,674; 1,621 |

That is about 0.1 µs an event on each replica, of about 100 µs in all, and 4 bytes a row. The checks at reads and flushes are one more CRC each, and were not timed.

## What no check can do

Take two pasts. In one the handler reads 900 from the actor's state. In the other a bit flips after the last check, and it reads 100, as it would if that were the state. It runs on one node, and all that leaves that node is the turn's result.
For a handler that may read the clock or draw a number, no replica can tell that result from a sound one. Every check has a last instant, so no number of them closes this. It takes handlers that are deterministic and run on a majority, which is another system.
So "nodes do not lie" stays in the fault model, and a check only makes a lie rarer. What stays safe: the result is one turn of one history, on all replicas alike.

## Neither prevented nor impossible

| Where a bit flips | What would find it |
| --- | --- |
| In an entry or a batch, as a follower applies it | A running hash of the applied writes, compared before a replica hosts. That adds a round trip to each failover, and two survivors that differ cannot tell who is right. |
| In the buffers of a flush or a merge of the runs | The sums of decision 411. |
| In a compaction of Pebble's | Reading its inputs and outputs again, since it has no hook. |
| In a cached page or filter, the memtable's index, or the key of a row that is then not found | A check at each use. Such a key is found at the flush, but a host may take an id for new until then. |

The open test writes its wrong row through the store's own interface, so only a comparison between replicas would pass it. To compare only small shards would do that and help nobody.
