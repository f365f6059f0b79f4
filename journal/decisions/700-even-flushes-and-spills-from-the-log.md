# Even flushes, and spills from the log

## The problem

Nine nodes on one machine take 100,000 events a second, and one zone is frozen for 22 s. At its return the device took up to 1,100 MB a second, and then syncs took 30 to 160 ms.
We counted each byte by its file, in three runs of 44ae621b on a quiet machine of 32 cores:

| File | GB in 50 s | MB a second, at most | When |
| --- | --- | --- | --- |
| The log | 15.3-16.5 | 495 | Always, and a third more during the catch-up |
| **Zeros for its new segments** | 5.1-6.0 | 490 | Until a node's log has its full length. We had not thought of these. |
| Flushed runs | 3.4-3.5 | 374 | On all nodes at once, for 3 to 5 s |
| Spilled entries | 1.7 | 195 | With those. They fill the window too, so it was flushed every 10 s and not every 16. |
| Merges | 0.7-0.8 | 180 | After the fourth flush, which fell into the return |
| Pebble's compactions | 0.001 | | Our guess that spills are compacted was wrong. |

That device keeps up with about 600 MB a second, and with 450 when its host is busy. A flush also took a survivor from 75% of its processors to 90.

## What changed

No format did, nor what a crash leaves.

1. **A flush is spread over the room that there is.** It used to end when a quarter of its size had been logged. Now it ends as the next window is five eighths full, or the log is about to outgrow its files.
   It begins at 12 segments, not 16, to have that room. It takes no slices only while it is behind that pace.
2. **A flush spills entries straight from the log.** They went through the memtable, one or two segments after they were logged. Now the index lists them as the window is frozen.
   So they take no memory and cause no flush, and those that are truncated before it are never copied.
3. **Only writes that wait count against a late flush.** With 1, a flush is late now and then, and the old account ran up a debt that held a copy for a second. `TestFlushGoesBeforeCopiesWhichStillAdvance` found that.

## Measured

Three alternating runs each on that machine, with 1 to 3 together. Its host took up to 19 of the 32 cores, so **the counts hold and the latencies say little.** No answer was wrong, and no run met the drill.
In these runs a flush began at 12 segments and ended at 19.

| | 7d8cb051 | With 1 to 3 |
| --- | --- | --- |
| Flushes and spills with a zone down, most MB a second | 400, 441, 447 | 142, 140, 149 |
| The busiest survivor then, % | 96, 91, 91 | 82, 79, 81 |
| Flushed runs and spills, GB | 5.0, 5.2, 5.0 | 4.5, 4.5, 4.4 |
| Merges within the run, GB | 0.2, 0.5, 0.7 | 0: the fourth flush comes later |
| Zeros, GB | 6.0, 5.3, 5.1 | **8.6, 7.6, 8.0** |
| p99 with a zone down: the median second; the worst, ms | 46; 163, 38; 64, 35; 77 | 29; 70, 37; 121, 45; 102 |
| The return's worst second, s | 7.9, 1.6, 4.7 | 1.1, 2.7, 6.3 |
| The longest wait, s | 10.4, 2.3, 6.1 | 1.5, 5.3, 11.7 |

**The longer log was a mistake.** Its new segments were filled with zeros just as the zone was lost, which cost more bytes than the change had saved. So the log has its old bound again, and a flush is spread over four segments, not seven.
That form has not run on the quiet machine. By reckoning its peak is about 250 MB a second.

## What failed

- **A slower flush alone** (one byte for each that is logged; in the history). It halved the peaks, but the log outgrew its 16 files, so each flush deleted segments and made new ones: 6.3 to 6.6 GB of zeros. The return's worst second was 0.4 to 1.6 s, against 0.7 to 1.3.

## What it costs

By reckoning, not measured: the memtable holds up to 1.6 windows of the two that it may, where it held 1.25. A start replays about 11 segments on average, where it replayed 8 or 9, and no more than before at worst.
Where the log ends a window, that has about a quarter fewer events, so a row is merged about a sixth of a time more. The index keeps 40 bytes for each entry of an absent replica until the next flush. Light load and large states were not timed.

## What stands in the way

The log itself. During the catch-up it alone takes 350 to 490 MB a second, and in the bad spells the device gave 425 to 610 in all. Nothing slows a catch-up for a slow device until flushes lag.
And at 100,000 the survivors are 70 to 75% busy with no flush at all, so 120,000 needs cheaper events: see [701](701-the-stores-processor-time.md).

## What it did to two checks

- A segment is now kept by two guards, and the new one hid the sabotage of the old. A review found the moment in which only the old one holds: a window ends between `pass` and the row of the replay's start. `TestSegmentIsKeptUntilTheStartOfReplayIsFlushed` plays it.
- `TestErasureReadsOnlyTheTimersThatItDrops` began to fail under the race detector. We first blamed pools, which drop objects there. A review's profile showed equal reads, of which more reach a table, where Pebble's race build allocates much more. It now runs only without the detector.
