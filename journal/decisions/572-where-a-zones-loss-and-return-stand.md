# Where a zone's loss and return stand at 0.1.0

**None of these five aims holds as it was stated.** No run below gave a wrong answer. The changes of [570](570-a-catch-up-waits-for-the-flushes.md) and [571](571-why-hosts-changed-so-often.md) had not run on 36 machines when this was written.

| Aim | Figure | In the way |
| --- | --- | --- |
| No wait over 0.5 s when a node or a zone falls silent | Nine nodes on one machine: 0.36 and 0.41 s in the two runs whose return was good. [300 nodes](596-the-first-target-on-this-engine.md): 0.59 s for a machine, and 0.87 for a pause. [36 machines](551-the-full-size-after-the-mends-of-overload.md): 5.6 to 7.2 s. | Not the election. With a zone down every commit needs both survivors, and a quarter of those were robbed. [Busy actors then queue in the client](575-the-long-waits-at-a-host-that-stalls.md). |
| No second of a return with a p99 over 100 ms | Nine nodes: 101 to 1,950 ms. 36 machines: 9 to 16 s, and 64 to 144 s to catch up. | On one machine a bad mode, whose cause is unknown: see below. On 36, stolen time and the throttle. |
| A slow host delays only its own actors, and hosting follows capacity in seconds | A robbed host is judged in 4 s, and now sheds within a few more (transcripts). Seed 9000089 still waits 22 s. | A slow *follower* delays the shards of others, and no choice of host helps. For the seeds, the log's brake. |
| 24 nodes cost at most 120% of eight clusters of three | 146 to 154% when [last measured](381-a-ring-of-four-peers.md). The ring gave 124 to 127%, and [was undone](365-a-collapse-under-overload.md). Not measured again. | The cost of each peer and shard in a round. |
| All serve within 5 s of a heal | 300 nodes on 60 machines: 5.6 s. On two starved cores: 7.8 to 23 s. | Processors, on one machine. The last 0.6 s on 300 are not explained. |

## The return has two modes, or has got worse

`zone.sh 100000` on 32 cores, in alternating runs. Each cell has the p99 of the median second and of the worst, in ms.

| | All up | A zone down | Back | The longest wait |
| --- | --- | --- | --- | --- |
| 9cde6e5e, with much of the machine's time stolen | 4,653; 5,014 | 5,112; 7,406 | 4,620; 8,225 | 9,437 |
| 9cde6e5e | 19; 30 | 28; 47 | 29; 112 | 358 |
| 9cde6e5e | 17; 30 | 23; 45 | 39; 101 | 412 |
| 67a54907 | 20; 33 | 30; 48 | **115; 516** | 811 |
| 67a54907 | 21; 29 | 26; 47 | **141; 1,491** | 2,671 |
| 67a54907, with a little stolen | 17; 29 | 29; 49 | **107; 1,950** | 2,933 |

Between those two commits lie 570, 571, [the merges' pace](565-merges-that-keep-their-pace.md) and the client's new window. But 03962789, which is before both, had medians of 64, 69, 395 and 569 ms after the return.
So two runs of six were good before those changes, and none of three after. **That neither shows a regression nor rules one out.** We prepared a build that switches each change off, and had no time on the machine for it.
It should be run first, with several runs of each kind, and with the nodes' logs kept.

## The open bugs

All stay open.

- **`overload_outlasts_heal`** missed its 15 s in 4 runs of 14, on a crowded machine. The median was 12 s.
- **`heal_with_backlog`** failed 3 runs of 3 before the client's changes, with waits of 20 to 26 s, and 4 of 16 after, with 5 to 22 s.
  Traces show two ways to be late. A line that is refused, or whose shard moves, can wait about 7 s for its next attempt, and twice is too much. By our reckoning that is one round of all lines.
  And once a new line with a single message waited 22 s, which we cannot explain. Rounds of two windows, not four, gave 8 to 16.5 s in six runs, so we dropped that.
- **The slow disks.** 9000089 waits 22 s, and 9000449 takes too long to refill. 9000379 and 9000176 passed on 9f4e7206, and failed an hour earlier, so their courses decide.
  The simulator gives these runs a log of 384 KiB or 1.5 MiB, and a flush takes five to seven syncs of 1.3 s. With a log of the usual size, as an experiment, three of the four passed in one course each, and no wait was over 13.2 s.
  9000449 still took 128 s to refill. So the waits come of the brake, which a real node would reach only at megabytes a second. The mend is a flush of fewer syncs in a row. We left the seeds as they are.
- **`slow_commits_outlast_a_go_clients_attempts`** was not worked on here.
