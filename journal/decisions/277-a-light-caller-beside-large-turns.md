# A light caller beside a flood of large turns

## The problem

One token sends batches of 150 turns, each with a state and a reply of 1 MiB, to three nodes of 256 MiB. Another sends 50 fees a second, and should be answered within 50 ms.
[The open bug's script](../bugs/replication/bug-light-caller-refused.md) held in our one run, since it allows 1 s. But the light caller's p99 was 516 ms.

## Where the time goes

We gave each node one core, and traced one. Little of the wait is in the admission queue. Its rounds took 10 to 30 ms where they should take 3, and a send waits for about one at each step of its way.
A large turn runs for up to 13 ms in one piece, on its host and again on each follower. Compaction took 30% of the processor and hardly ever yielded, since it did so only at writes to its file, and these rows compress to almost nothing.

| One run each, in ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| As it was | 121 | 278 | 441 |
| Without the flood's reads | 119 | 271 | 413 |
| The nodes share their three cores | 101 | 282 | 588 |
| Compaction yields at reads of files that are opened for a scan. No count of yields changed, so this shows the noise. | 84 | 182 | 302 |
| **Compaction yields at each block,** 1,473 times and not 110 | 64 | 184 | 355 |
| That, and a host runs one large turn every 300 ms | 3 | 7 | 56 |

## The choice

We kept the yield at each block. Its gain is not far beyond the noise, but it is what background work is meant to do.

The last row nearly meets the aim, and the flood had 4 answers of 200 where it had 65. To give up most of the rate for large states whenever anybody else calls is too dear, so it was only a trial.
**The aim of 50 ms is missed, and the bug stays open.** The order of admission cannot reach it. Large values would have to be cheaper to apply, flush and compact, or be worked on in smaller pieces.
