# What the feed costs

## The problem

A feed and its reader should cost the main job at most a tenth, the reader should stay within a second of the full rate, and no reader should slow anybody.
`bench/feed/run.sh` measures that on three nodes. Each had one core, and the load and the readers shared a fourth. The machine's other 28 cores were busy throughout,
and equal runs differed by up to a third. The last three sets of runs are in `bench/results/feed.jsonl`. The earlier ones below were single runs, and are only here.

## What was tried

| Change | Before | After |
| --- | --- | --- |
| The clients ask for 10,000 records, not 1,000. A saturated cluster answers a few times a second whatever the size, so the page sets the rate. | A follower 3.6 s behind at the median, 5.5 s at p99 | 0.3 s and 0.7 s |
| The Go client decodes with json/v2, the cursor comes first, and a page's buffer is sized at once. These were not measured apart. | 72,000 records/s from one node's disk | 79,000 |
| A backlog is read from four shards at once. Nodes also got a core each in between, so this is not its gain alone. | 62,000 from three nodes | 103,000-110,000 |
| A page is made as background work, in slices of 1 ms, one of each sort at a time on a small node. Nodes had shared three cores before. | Beside 16 greedy readers, sends at 6,000/s took 2.3 s at the median, and the rate was not held | 36 ms, against 7 ms without them |
| A reader that is behind rests between slices while its shard has turns. | At 3,000/s: 22-25 ms, against 4-5 | 9-19 ms |
| "Behind" is by the age of its next turn, and not by whether that is in memory. | 9-19 ms | 4-6 ms, against 2-4 |
| Slices of 2 ms for states, and the queue's wait counts as rest. | A follower with states 2.8-3.5 s behind at the median | 0.3-0.4 s. But greedy readers of states now make that median 7-9 ms |

We had first charged a page to the admission queue after making it, as other reads do. That was the wrong guess. A round ends when a processor is idle, so a page that takes 100 ms in one
piece makes the queue think that the node is overloaded, and the charge came out of everybody's credit.

The tail in memory was built before any measuring, on the count of seeks: a follower would make one in each of 16,384 slices for every page. We did not run a follower without it.
From the disk a turn takes 5 µs to find and 3 µs to encode, and its state 3 µs more.

## Where it stands

Saturated, in events a second, alternating:

| Set | No feed | A feed and a follower | The follower asks for states |
| --- | --- | --- | --- |
| 1 | 25,450, 24,806, 28,174 | 28,108, 29,713, 29,187 | (fell behind) |
| 2, all slices of 2 ms | 29,747, 28,239, 30,453 | 25,532, 20,884, 23,423 | 20,744, 18,384, 22,399 |
| 3, as it is now | 28,697, 25,037, 24,910 | 23,116, 24,828, 20,537 | 19,508 |

Over all nine pairs the feed and its follower cost 8%, but the sets say -11%, 21% and 13%. **So the goal of a tenth is not shown.** It needs a quiet machine. In a node's profile the feed's
own functions had 4.1-4.5% of the samples, and none without a feed. That leaves out compacting its rows and collecting its garbage. With states they had 11-16%, and the rate fell by
about 30%, which misses the goal. The next step there is to show a page's states in one call of the application, from the states that the turns have just made.

The follower was 133-189 ms behind at the median, and 589 ms at worst, counted from the turn's run and so with its commit. With states it was 301-360 ms, and 867 ms at worst.

One reader that catches up on an idle cluster, in thousands of records a second: Go 103-110, with states 63-71, in a copy 55-62, and 44-49 at 1,000 a page; the command 79-86; TypeScript 75-88; Python 41-42.
It asks for a page only after decoding the last, so more needs parts. The store was a minute old, and all in memory.
