# The speed of rebuilds, backups and restores

The aims were a rebuild at 250 MB/s, a backup at 110 MiB/s and a restore at 130. Sizes here are those of the rows, which are two to three times what a disk keeps.
All three nodes and the command shared four busy cores, with TLS, over the loopback and with no other load.

## A rebuild

The sorted runs had already met the aim. A profile then showed a new buffer for each chunk at both ends, and a look at the clock for each row. Frames now come from a pool. For 1.8 GB, in alternating runs timed to half a second:

| | MB/s | CPU on all nodes, s |
| --- | --- | --- |
| Before | 301, 298 | 20.1, 19.1 |
| After | **469, 546** | 13.2, 11.8 |

**That brought a data race.** The receiver read a chunk's lineage after its frame had gone back to the pool. The race detector found it in CI. A chunk is now emptied before its frame is released.

The receiver's time is now half system calls and compression. To send the runs' blocks as they lie would save most of that, and over half of the bytes on the wire. It needs a new form of snapshot, and was not built.

## A backup

The default `--node-rate` of 32 was the limit, and the only thing that protected turns. A page now waits its turn as background work, and the default is 128. A backup of 2.4 GiB went from 79 MiB/s to **214**, in one run each.
We did not measure what the higher rate does to turns under load.

## A restore

**The aim is not shown.** Restores ran at 62 and 42 MiB/s, of different data, with about one core for each node. We changed nothing for them.
Rows pass through the log, the memtable, a flush and merges, of which the last three take 62% of a node's time. They are sorted already, so ingesting them as a snapshot does would cost about a fifth as much.
