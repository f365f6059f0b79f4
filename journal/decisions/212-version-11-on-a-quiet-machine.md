# Version 11 on a quiet machine

## The problem

Entries 181 to 203 changed how values are stored, what mail leaves and what receipts hold, and added the feed. All were measured on a crowded machine, where equal runs
differed by a third. Here 3d76f26, from before them, and d362696a take turns on a machine that ran nothing else: 32 cores of an AMD EPYC. It was a virtual machine on a shared host,
so we also give the time *stolen*: the seconds that its cores, summed, waited for the host's. No run is left out, and none had a wrong answer. All are in `bench/results/version-11.jsonl`.

## The standard benchmark

`make bench`, four rounds. Neither commit has a feed turned on.

| | 3d76f26 | Median | d362696a | Median |
| --- | --- | --- | --- | --- |
| Saturated, events a second | 87,434, 70,995, 107,268, 105,266 | 96,350 | 110,989, 92,674, 92,164, 97,340 | 95,007 |
| Saturated, CPU an event, µs | 235, 229, 205, 213 | 221 | 190, 203, 213, 206 | 204 |
| At 20,000 a second, p99, ms | 50.7, 10.0, 10.2, 10.9 | 10.6 | 10.9, 10.7, 9.9, 9.3 | 10.3 |
| At 20,000 a second, CPU an event, µs | 424, 396, 397, 419 | 408 | 401, 383, 385, 381 | 384 |
| Stolen, s | 106, 147, 1, 2 | | 8, 57, 44, 40 | |

No loss shows. The rate follows the stolen time and not the commit. CPU an event is 6-8% lower at the median, but the ranges overlap, so we claim no gain.
An unused feed has no cost that shows in this sum of all the changes; it was not measured alone.

## The feed

`LOAD='--keys 30000' bench/feed/run.sh` at d362696a, saturated for 10 s, with eight other cores for the load and one Go reader. There were three rounds, with the steps in another order each time.
A cost is the rate lost against the same round's run without a feed. The first round on one core had 15 s stolen, and the others under 2 s.

| Cores a node | Step | Events a second | Cost | CPU an event, µs | Reader behind: median, s | Worst, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | No feed | 26,096, 34,219, 33,708 | | 109, 83, 85 | | |
| 1 | A reader | 20,505, 26,855, 28,000 | 21%, 22%, 17% | 135, 106, 101 | 0.14, 0.15, 0.14 | 0.41, 0.38, 0.35 |
| 1 | With states | 17,933, 21,472, 21,411 | 31%, 37%, 36% | 158, 131, 129 | 0.38, 0.31, 0.27 | 0.89, 0.89, 0.75 |
| 3 | No feed | 62,084, 77,878, 77,048 | | 119, 101, 102 | | |
| 3 | A reader | 58,661, 69,433, 59,062 | 6%, 11%, 23% | 128, 112, 130 | 2.3, 2.4, 2.3 | 3.8, 3.5, 4.2 |
| 3 | With states | 60,252, 64,398, 62,000 | 3%, 17%, 20% | 127, 120, 127 | 8.0, 8.7, 8.2 | 8.7, 9.7, 9.4 |

**The goal of a tenth is missed.** The 8% of [203](203-what-the-feed-costs.md) was noise: on one core the cost is a fifth, and over a third with states.

**The goal of a second is met on one core, and missed on three.** There one reader does not keep up, and its pages are nearly all full, so its lag is bounded only by the length of the run.
States seem cheap there because that reader got only about half of the turns. We did not measure a reader in parts, a feed that nobody reads, or the lag below saturation,
so these runs do not say how the cost divides between writing and reading.

## Losing a zone

This is the base for the work on speed. Nine nodes have three cores each, in three zones, with TLS and `--memory 8GiB`. On the other five cores runs
`keelhaul bench --rate RATE --warmup 5s --duration 50s --keys 2000000 --max-key-rate 200 --random-ids`, with `GOGC=400`. One zone is stopped with SIGSTOP from the 10th second to the 32nd.
A cell has the p99 of the median second and of the worst, in ms: before the loss, from 11 s after it, and after the return. The goals are 25 and 100 ms, and no wait of over 2 s.

| Rate | Commit | Before | Zone down | Back | Longest wait, ms | CPU an event, µs | Stolen, s | Goals |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 3d76f26 | 24 / 54 | 41 / 102 | 63 / 128 | 1,958 | 704 | 93 | Missed |
| 20,000 | 3d76f26 | 9 / 23 | 30 / 41 | 18 / 59 | 1,909 | 648 | 2 | Missed |
| 20,000 | 3d76f26 | 8 / 17 | 31 / 44 | 16 / 54 | 1,819 | 611 | 1 | Missed |
| 20,000 | d362696a | 10 / 32 | 16 / 50 | 17 / 92 | 1,851 | 636 | 15 | Met |
| 20,000 | d362696a | 8 / 22 | 17 / 27 | 15 / 67 | 1,901 | 597 | 1 | Met |
| 20,000 | d362696a | 7 / 20 | 18 / 35 | 11 / 69 | 1,819 | 597 | 1 | Met |
| 40,000 | 3d76f26 | 762 / 1,892 | 168 / 1,393 | 1,729 / 2,753 | 4,620 | 449 | 64 | Missed |
| 40,000 | d362696a | 36 / 76 | 130 / 840 | 1,368 / 1,565 | 2,277 | 429 | 35 | Missed |
| 40,000 | d362696a | 44 / 74 | 195 / 1,262 | 1,278 / 1,876 | 2,769 | 429 | 75 | Missed |

We did not look for which change lowered the tail at 20,000 while the zone is down. The runs at 40,000 are too few, and had too much stolen, to compare the commits. Both miss by far.
