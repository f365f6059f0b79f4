# Copies that no write waits for

## The problem

When a zone came back at the full size, the survivors' writes waited for up to 4.5 s at a time ([312](312-why-the-full-size-did-not-heal.md)). Three things led to that.

1. The logs for the absent replicas had been dropped, all at once, at a third of the spare room. So every shard was copied.
2. Each copy's snapshot held the memtable's windows. The flusher wrote such a window a second time, whole, before it began the next flush ([305](305-what-writes-wait-for.md)).
3. A flush shared the device equally with merges and received copies, though it is the only one of them that writes wait for.

## Snapshots

| Option | Verdict |
| --- | --- |
| Copy a shard as of the last flush | It holds no memtable, and a prototype cut the longest wait from 27 s to between 1.2 and 4.3. But a backup and a check need an exact entry, so they would need a second mechanism. A new replica's log does not reach back to the last flush, so each such copy would force one. And it must wait for a gap between two flushes. Not built. |
| Freeze a window at each snapshot | No second write, but a backup would make one flush for each shard. Not built. |
| Keep what later writes replaced, and read the tree after the flush | No second write either, but the flush must then read old rows, and a deleted span can be of any size. Not built. |
| Each snapshot writes its own spans, beside the flushes | **Chosen,** for copies, backups and checks alike. |

A snapshot names its spans. When its older window has been flushed, it takes the tree that has it, so that window is never written twice.
When its newer window has been flushed, a goroutine writes what the snapshot sees of it to sorted runs that only the snapshot has. For one shard's copy that is the shard's share of one window, where it was two whole windows.
The files are not synced, and a start removes them. Less than an eighth of a window is not worth any.

**The cost is memory.** Writes now wait at two unflushed windows, or at three in all. The third is borrowed from the cache of blocks, as the others are, so the node's total is the same.
`TestOldSnapshotsKeepNoMemory` allowed two, and now allows three while the snapshots come, and an eighth afterwards.

An iterator keeps the windows that it began with. So a copy reads a chunk at a time, and has none open while it waits for its receiver. Iterators alone never make a write wait, since their owner may be the writer.
Eviction is gone, with its format of several versions for a key and the cursor's second mode.

## Flushes first

While a flush is behind its schedule, all other files together get one byte for each eight of its own. No write of theirs waits over a second.

Our first rule gave them the last 20 ms of every 200 instead. A share of time is no share of bytes: each waiter puts a whole write into the device's queue, however slow that is.

The tests use a device of 4 MiB a second, of which the load needs about 70%. No write waits beside a backup, wherever in a window its cuts fall, nor beside four copies that write as fast as they can.

## On real processes

Three nodes of 512 MiB with six shards and 400,000 stored actors took 3,000 events a second, of 600 bytes each. One was frozen for 20 s.
A patch let each node write its tables at only 7 MB a second, and keep 8 MiB of log, so that the return needed copies. The two builds ran side by side, three times, on four cores of a busy machine. No answer was wrong.

| | Before (`a94731a3`) | After (`d47a91f7`) |
| --- | --- | --- |
| Both survivors' writes waited, s | 59, 70, 62 | **0, 0, 0** |
| After the return: the median second's p99, ms | 16,384; 10,486; 9,634 | **44, 34, 21** |
| The worst second's | 29,622; 26,870; 25,166 | **130, 112, 98** |
| Copied, MB | 337, 369, 251 | 220, 221, 220 |

That is both changes together. We did not run each alone on processes, but the test of the four copies fails without the second, and `TestOpenSnapshotStallsNoWrite` failed before either.

On 36 machines, at `52c60ca6`, a zone was cut off for 90 s under each of two loads. All nodes' writes together waited 0.65 s, in one wait, and three snapshots were installed.
That run served only about half of the larger load, so it pressed the store less than the first did.

## The log

A log is kept until it has outgrown its shard, or has held erased data for half an hour, or the node's logs together lack room. The limit of 8 GiB is gone.

- **Outgrown.** We estimate 23 ns to replay a byte of log, and 17 to copy a byte of files, so the two sizes are simply compared. A shard is weighed each time that its log grows by an eighth. Up to 1 GiB in all, logs are kept whatever their shards weigh.
- **Room.** Logs may take four fifths of what is free above the reserve and a quarter. On the 36 machines that would have been 16 GB or more, for the 3.5 that they needed.
  The limit is a multiple of what is still free, and not a level of it. A truncation frees its files only seconds later, and a level would drop every log meanwhile.
- **A shard at a time.** The logs that save the least copying for each of their bytes go first. Of four logs that were a fifth too large together, one is dropped, where all were.
- **Memory.** A log has 8 bytes in memory for each entry, which nothing bounded. They are now limited like the bytes: 33 million entries on a node of 16 GiB.

A replica that commits wait for used to fetch its log whatever its disk had left. With logs kept longer, a test of a nearly full disk then failed in 3 of 16 seeds, because that node stopped.
Such a fetch of committed entries now leaves the log its next segment, as an urgent copy does, and otherwise waits for room.

**What is left.** Kept entries still pass through the memtable into Pebble, and a start reads them all. So a survivor that restarts during a long absence starts later, in proportion to its logs.
Files of their own for each shard's old entries, with an index, would end both.
