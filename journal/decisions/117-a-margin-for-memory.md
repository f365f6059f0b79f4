# A margin for memory

*[115](115-a-limit-that-go-gives-up.md) came later, found the cause of what this entry leaves open, and deleted the wait for the collector.*

[105](105-keeping-within-memory.md) left a hole and a doubt: a slow handler could overdraw the workspace, and the wait for the collector might be needless.
Peaks are `VmHWM` in `test/memory`, on three nodes of 256 MiB. All runs were on a machine of 32 cores with a load average of 40 to 140, which starves the collector too. `bench/results/memory.jsonl` has them.

## A slow handler

Any number of its runs may be under way, or slow actors would delay others. So all can write far more than the forecast before the first has said so.
In `TestSlowRepliesThatAreSuddenlyLarge`, 120 runs sleep and then reply with 4 MiB of a text that the program has anyway, so every copy is ours.

| | Worst peak |
| --- | --- |
| As it was | 979 MiB |
| An output that finds no room is dropped, and its job waits for room and runs again | 583 MiB |
| And only a few runs encode at once. Those behind them see the new forecast, and give up before they encode | **220 MiB** |

The first step keeps the workspace's count true, but by then the bytes exist. The second alone would miss outputs that are modest and many: 600 of 40 KiB are also too much, and a test in virtual time has those.
A handler can always be run again, since a crash may do the same. What it allocates by itself is still not counted.

## The wait for the collector is needed

Each row is `TestLargeMail` and `TestLargestTurns`, and a run has six nodes. Rows of one group ran at the same time, or in turn.

| | Runs | Over 256 MiB | Mean peak | Worst |
| --- | --- | --- | --- | --- |
| `d9f558c` | 8 | 0 | 216 | 240 |
| Without the wait | 8 | 1 | 221 | **268** |
| | | | | |
| With the log out of the store | 6 | 0 | 219 | 256 |
| Without the wait | 6 | 0 | 221 | 246 |
| Flushes and compactions wait too | 6 | 1 | 221 | 272 |
| Go's limit 22 MiB lower | 6 | 1 | 208 | 261 |
| | | | | |
| Go's limit as it was | 7 | 0 | 214 | 233 |
| 22 MiB lower (`7fffa3e`) | 7 | 1 | 208 | 258 |
| And without the wait | 7 | 1 | 211 | **321** |
| | | | | |
| One collection, as it was | 10 | 0 | 214 | 242 |
| One piece of work at a time | 10 | 1 | 212 | 265 |
| And up to four collections, until there is room | 10 | 1 | 210 | 257 |
| The same, later, `TestLargestTurns` alone | 20 | 0 | 208 | 252 |

So the wait stays. Its estimate of a burst is now the node's too, and not a second constant.

**A lower limit was our first guess, and is wrong.** It lowers the mean and raises the worst: `TestEverythingAtOnce` had 283 MiB with it. We sampled the heap at each node's peak, and what a collection found *alive* was up to 167 MiB.
That is some twenty copies of an 8 MiB value, over half of them in the log and the store. Under a limit below that, Go has nothing left to collect.

We took the last design. In `TestLargestTurns`, five runs of eight had a node above 230 MiB with one collection, and one of eight with four. Its worst is no better.

## What is still open

**The margin is wider in most runs, but the promise is not safe at 256 MiB.** With turns of 8 MiB on a starved machine, one run of the last 30 had 257 MiB. At a load average of 140, before the last two changes, we saw 282.
The one peak that we caught in the act had 107 MiB of new garbage, while repeated sends were reading their saved replies. A row that finds no room is read and dropped, and that passes no wait.
To have such a read wait for the collector while it holds its place is the next thing to try. The cure is fewer copies of a large value.

The tests still take many minutes, since each writes hundreds of MiB three times. We did not shorten them.
