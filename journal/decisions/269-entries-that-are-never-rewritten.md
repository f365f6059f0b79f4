# Entries for an absent replica are never rewritten

## The problem

On nine machines, a zone was cut off for 90 s at 150,000 events a second. While it came back, Pebble's compactions took 9% of all nodes' processor time, against none before the loss.
The entries that were kept for the zone were nearly all that Pebble then had. A flush put several shards' new entries into one table, with the deletions of their oldest. So each table reached across all that lay between, and Pebble merged it with that.

## Options

| | Verdict |
| --- | --- |
| Keep entries in the sorted runs | A deletion is free there, but merges would rewrite them, or a read would look in a hundred runs. Not built. |
| Keep the log's old segments | Would save the copy too. They also hold the applied rows, so about twice the room. Not built. |
| **End a table where it would reach across a long log** | Built. It changes no format. |

A shard's new entries then overlap nothing, and go straight to the lowest level. A deletion has a table of its own, and Pebble drops the tables that it covers. Logs under 256 KiB still share tables, so idle shards cost no more files.

## What it gained

In `TestEntriesKeptForAnAbsentReplicaAreNotRewritten`, 27 MiB of entries caused 40 MiB of compaction before, and 5 KiB after.
On three real nodes at 12,000 events a second, with one frozen for 45 s, a survivor's compactions fell from 3.9 µs an event to 1.0. Once all had caught up, its tables took 1 MB and not 101.
That is one run each, and the nodes' total CPU showed no gain (207 and 210 µs). We have not measured it on the nine machines.

## What is left

A catch-up reads each spilled entry by a search of its own, which was 4% of that profile. Spilling was 1.3%, and flushing the entries about as much.
