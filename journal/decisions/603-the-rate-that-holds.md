# The rate that holds at the full size

## The questions, written beforehand

[The last run](551-the-full-size-after-the-mends-of-overload.md) served only 648,000 a second after the zone's return, because merges fell behind. That has been found and mended on one node.
The client no longer starves a host that stalls, and a returning node no longer runs into its log's brake. We have never tried 36 machines below 500,000 a second, or between that and the million.

1. Is the million now served through the loss and the return, with no debt of merges?
2. What is the highest rate that is served throughout, and is there any with a p99 of 25 ms?

One machine cannot offer these rates. Nine did not show [a collapse that 36 did](365-a-collapse-under-overload.md), and the target is stated for 36. So we use the same 36 nodes and 12 loads, once, at 200,000, 750,000 and 1,000,000.

## The answers

This is 6edaec66. The three rates followed each other on the same machines and store, once each. **No answer was wrong** among 409 million events, and every load checked its totals.
A bare replicated sync took 2.0 ms, and 15 at its p99, on the median machine (42 on the worst). Those machines were like those of [550](550-the-full-size-without-the-ring.md), and better than those of 551.
The old code did not run beside it, so we cannot say what each change gained alone.

Each cell has the figure with all up; with a zone down; and after its return. Latencies are of the median load machine, and the rest of the median node.

| Offered | 200,000 | 750,000 | 1,000,000 |
| --- | --- | --- | --- |
| Served, thousands a second | 200; 200; 200 | 750; 751; 750 | 1,000; 992; 998 |
| The median second's p50, ms | 12; 14; 13 | 24; 34; 32 | 31; 50; 67 |
| Its p99, ms | 32; 50; 37 | 66; 170; 202 | 148; 991; 3,408 |
| The worst second's p99, ms | 89; 117; 57 | 153; 3,342; 4,162 | 1,778; 5,865; 12,976 |
| µs an event in the nodes | 478; 349; 498 | 184; 147; 203 | 151; 120; 164 |
| Idle, % | 39; 39; 38 | 26; 21; 23 | 22; 16; 19 |
| Stolen, % | 8; 7; 8 | 5; 4; 4 | 3; 2; 3 |
| A proposal's wait: p50, ms at most | 2; 4; 2 | 4; 8; 8 | 8; 8; 8 |
| Replication: likewise | 8; 8; 8 | 16; 16; 16 | 16; 25; 25 |
| A sync: mean, ms | 0.5; 0.5; 0.6 | 1.0; 1.4; 1.4 | 1.4; 1.9; 1.8 |
| Changes of host, in all | 64; 159; 222 | 5; 136; 298 | 59; 189; 318 |
| The longest wait of any send, s | 0.62 | 7.5 | 29 |
| A node catches up: the median; the last, s | 12; 30 | 72; 85 | 98; 111 |

**1. The collapse is gone.** After the return the cluster served 998,000 a second, where it had served 648,000 and 958,000. The median load's p99 was then 3.4 s, where it had been 24 and 40.
Four nodes were braked for their merges, for 8 s at most. In 551 that was fourteen nodes, for up to 80 s. The preload took 198 s, and not 316.

The million is still not held whole. One load machine, which lost some 40% of its time to other tenants for 100 s, fell 9 s behind and left 26,221 events unsent. With its sends, the median second's p99 over all loads was 2.1 s with the zone down, and 7.6 after.
The others' p99 also rose from phase to phase, so a longer run might be worse.

**2. The highest rate that we saw served throughout is 750,000 a second. No rate had a p99 of 25 ms.** The nearest was 200,000, at 32 to 50 ms.

## What stands in the way

- **These machines.** A bare replicated sync takes 15 of the 25 ms. The network's tunnels and the kernel take a sixth of each node's cores.
- **The commit.** Even at 200,000 a second, a send's median is six times the bare sync's. Nearly all of it is the wait for a round and then replication, not the disk. For three tenths of the time some thread waits for a core, although the node is two fifths idle.
- **The cost of an event.** It is 120 µs with a zone down, against a roofline of 30 to 39. That leaves the survivors a sixth of their time, which is too little to work off a stall.
- **Stalls that the client draws out.** At 750,000 no read waited over 0.85 s, while sends waited 7.5. The p99 rose by about half a second each second, for five to eight seconds, at the loss and twice more.
  That fits a busy actor whose ordered sends drain more slowly than they come while its host's commits are slow.
- **A heap that grows into new pages.** In each of those three spells, the slowest node's resident memory grew by 1.3 to 1.6 GB in 7 s. It spent 29 to 33% in the kernel, against some 22, and its batches took 160 to 305 ms, against 30 to 47.
  In two calm spells none of the three slowest grew by more than about 0.8 GB. [575](575-the-long-waits-at-a-host-that-stalls.md) saw the same in the last run. These virtual machines may get each page only when it is first touched.
  It is a correlation, and we changed nothing. The next thing to try is a heap of steady size, touched before the node serves.

The cluster was held for 22 minutes, or 140 core-hours.
