# A memtable by hash, and reads that pass the line

## The problem

Under stolen time, lanes waited for a memtable's lock whose holder had lost its processor, and held the 32 places for reads meanwhile ([401](401-the-hosts-processor-time.md)).
The store was also a third of the nodes' time. This is 72 profiles of 36 machines at a million events a second, during and after a zone's loss:

| Part | % of all | Part | % of all |
| --- | --- | --- | --- |
| Looks in the runs | 5.8 | Flushing runs | 5.0 |
| Looks in the memtable | 3.5 | Flushing Pebble's rows, mostly kept logs | 2.5 |
| Prefetching heads | 2.8 | Merging runs | 3.9 |
| Timers' reads | 4.2 | Writing to the memtable | 5.1 |

On three nodes a replica wrote 1,930 bytes for an event: about 1,260 to the log and Pebble, 275 in flushes of runs and 395 in merges.

## What changed

No format did.

1. **The memtable finds rows by hash.** It kept every row in order as it was written, on each replica, though followers read nothing and hosts scan only a few kinds.
   Now a scan puts its own part in order, 256 rows for each hold of the lock, and a flush sorts the rest, a slice at a time.
2. **A miss takes no lock,** nor does a hit in the frozen window. A hit in the active window still does, since a write may reuse the row's memory.
3. **A read takes a place only before it reads a file,** or returns over 8 KiB. A new id whose filters are cached waits for nothing. Scans still take one, and so does any look in Pebble.
4. **An old actor's filters are read side by side,** once the first has taken over 40 µs. They were read one run after another.

## Measured

These are three nodes of two cores with TLS, on a separate machine of 32, saturated. They had 8 million stored actors and 60,000 with 130 ids each, in 1.9 GB a node. No answer was wrong.

| Three runs each | Before | With 1 to 3 | And 4 |
| --- | --- | --- | --- |
| Zipf keys, a tenth cold, 2 GiB: µs an event | 113.6, 90.9, 89.5 | 111.6, 88.7, 86.8 | |
| and thousands a second | 47.3, 59.4, 61.3 | 48.0, 60.3, 62.8 | |
| Aged ids, 256 MiB: thousands a second | 5.1, 5.4, 5.1 | 6.3, 5.0, 4.4 | 6.9, 6.6, 6.7 |
| A tenth cold, 256 MiB: thousands a second | 6.7, 8.0, 8.9 | | 5.7, 5.3, and one cut short |

The first two rows' clusters ran side by side for 24 s. The others ran in turn for only 5 s, with their files dropped from the kernel's cache twice a second.
The last row looked worse, so 4 now leaves heads alone.
We then ran that load by itself for 10 s, on 745 MB a node. It served 5.5, 5.3 and 5.4 thousand a second before, and 5.6, 5.3 and 5.6 with all four changes.
With 512 MiB the old code served 34.6 to 35.3 thousand, and the rig's time limit cut off each run of the new. **The aim was 55, and nothing here brings it nearer.** Why half the memory costs six sevenths of the rate is not known.

**So 1 to 3 save 2 to 3%, where we had expected 8.** In a profile, writes to the memtable fell from 12% to 7 and looks in it from 2.1 to 1.0, but the flush now pays for the order.
`BenchmarkEvent`, with its flush, went from 2.2-2.6 µs to 1.8-2.2 on a busy machine. What is left is mostly to write 400 bytes to fresh memory, and to read them again.
A row takes about 15 bytes more. That 2 and 3 wait for no writer is shown by tests; we did not measure them alone under stolen time.

## What failed

- **Huge pages for the whole heap:** 92.1 µs without and 92.3 with, in one run each.
- **Searching all runs in lockstep,** so that their cache misses overlap. A new id took 3.0-3.5 µs in `BenchmarkReceipts`, against 2.2-2.7. The code is in the history, and so is the rig of the table.

## Not built

- **Appended history.** History is 60% of the bytes that are flushed to runs, and 42% of those merged. By the profile that bounds the gain at about 6% of the time in a young store, and more in an old one.
  It changes splits, copies, erasure, the feed and the archive, and there was no time to test those.
- **Timers without Pebble.** To remember that Pebble has nothing for a slice would help only timers that never reach it, as the benchmark's do not.
- **Small receipts** ([403](403-small-receipts-designed.md)). A flushed one is 109 bytes before compression and 81 after. At least 40 of those are random: two digests, and the id.
  So no encoding inside the runs can reach 32. A random salt in each new receipt would let both digests be 8 bytes, with no key and no migration, and save about 13.
