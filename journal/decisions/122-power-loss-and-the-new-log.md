# Power loss and the new log

**Problem.** Every acknowledged write now rests on [our own log](120-a-log-of-our-own.md). A kill leaves the page cache alone, so it shows nothing.

**On a model of a disk.** `TestPowerCutAtEveryStepLeavesTheStoreAsItOnceWas` writes, replaces and truncates entries, applies rows, ingests snapshots
and restarts. Before each change to a file it cuts the power, keeping none, half or all of what was not fsynced. The store must then open exactly as it
was after some step, no earlier than the last that was fsynced. That is about 1,900 cuts, and an eighth of them are also read as for salvage.

**In the simulator.** Two runs in three now have segments of 16 or 64 KiB. With the fsync of a frame, the fsync of a segment's name, the segment's number in a
frame, the spill or the wait for the flush taken out, the checker found broken promises at the first seed.

**On real machines.** Five one-core virtual machines, whose disks drop what is not fsynced, with TLS and `--memory 256MiB`, so that each went through about
300 segments. For two minutes `keelhaul chaos record` ran beside `keelhaul bench` at 600 events a second of 2 kB. Four times one machine lost power, and four
times all five did, once as they were starting. Each also lost its [page](93-restarting-on-three-nodes.md).

| Commit | Checked | Wrong |
| --- | --- | --- |
| `db6a4ad` | 20,809 messages, 27,560 answers, 5,327 reads, 5,483 fees, 3,470 timers, and the benchmark's totals | 0 |
| `2801ce1`, after the last changes to the log | 21,356 messages, 28,280 answers, 5,400 reads, 5,632 fees, 3,548 timers, and the same | 0 |

No disk was set aside. The longest waits were 7.8 and 7.2 s.

**What it does not show.** These disks never tear a 4 KiB block, and do not lie about a flush. A frame shares its first sector with the end of the one
before, as Pebble's records did, so a disk that spoils a sector while rewriting it can take an acknowledged write. Peers then find the disk out of date, if it is not found corrupt.
