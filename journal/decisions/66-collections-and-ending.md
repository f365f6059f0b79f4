# Collections, and ending an actor

State is written whole in each turn, so an account cannot keep its shipments there.

## What was built

The journal gives each actor one more kind of row, an ordered map of bytes. Package `actor` lays collections over it,
with each one's length as a row. `actortest` therefore runs the same code as a node.

A turn runs before the last one is saved, so a scan must merge the disk with unsaved turns and with its own writes.
The session's hash map of unsaved rows cannot be scanned in order. Each activation has a copy-on-write B-tree
instead, so a read takes its view in constant time, and a handler that overran cannot race with its successor.

A failed read outranks the handler's own error. Otherwise a host that had just lost its shard could refuse a
message, for good, because an item seemed to be missing.

## The small collection was the slow one

`go test ./test/ledger -run - -bench Million -benchtime 10x`: three processes on a shared, busy machine. A turn gets,
puts, counts and scans three items at a random key. The two actors alternate within a run, so compare along a row.

| Scan steps with | One at a time, p50: 10 items | 1,000,000 | Pipelined, turns/s: 10 items | 1,000,000 |
| --- | --- | --- | --- | --- |
| `Next` | 2.63 ms | 1.92 ms | 1,633 | 8,381 |
| `NextPrefix` | 1.54 ms | 1.55 ms | 12,322 | 10,634 |
| `NextPrefix`, again | 1.41 ms | 1.42 ms | 13,138 | 10,875 |

We had expected the large one to suffer. But ten keys written thousands of times leave thousands of versions in the
write buffer, and Pebble's `Next` walks through them all. `NextPrefix` seeks past them. A scan across many recently
deleted keys should have the same trouble until a compaction; that is not measured.

A million items cost nothing in latency, and 14 to 17% of one actor's peak rate.

## Ending

Ending the actor of a million items took 1.5 to 2.4 ms, as one range deletion. Up to 256 rows are deleted singly,
because Pebble's reads slow as range deletions pile up, and most actors that end are small. We did not measure that.

The head, the ids and the counts of mail stay. Without the count, a repeat of old mail would look new; without the
head, positions would begin again under a watcher. Open calls and asks stay too: cancelling them would let a
payment be taken with no turn to record it.

## A wrong test

The simulator's new load first set its timers by a delay. Seed 12 reported two that never fired. The turn that set
one was dated 17 days ahead, by a stepped clock, so it was rightly not due. The load now gives a date.

`make sabotage` then showed that the load missed an end that overlooked an unsaved timer. The client sends ordered
messages only two deep, so turns seldom overlapped. Each burst now goes out at once.
