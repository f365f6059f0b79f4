# The full size after the mends of overload

## The questions, written beforehand

[The last run](550-the-full-size-without-the-ring.md) had waits of 25 s at half of the target, and of 90 s at all of it. Since then a late answer no longer starves a client's busy actors, a host no longer refuses on a forecast,
reads of memory pass the line, catch-up is faster, and the balancer heeds stolen time. Each gained on one machine, with stolen time imitated.
But twice before, a change that gained on 32 cores lost on 36 machines, and nine machines did not show it ([365](365-a-collapse-under-overload.md)). So the same 36 nodes and 12 loads are to say:

1. Are the long waits gone, at the loss and at the return?
2. Does the faster catch-up, or a longer round, cost the survivors' p99?
3. Where does the time go now?

## The answers

This is b1af1001, and each column is one run. No answer was wrong. Our time-out cut one load's check of totals short at 1,000,000, and it is left out there; all other totals were right.

**These machines were worse, so the run cannot show a gain or a loss of under twofold.** Their round trip was 4 ms, not 2. A bare replicated sync took 3.3; 12; 21 ms typically and 22; 58; 170 at its p99,
where those of 550 took 2.1; 3.2; 4.1 and 12; 31; 47. We should have run the old code beside it on the same machines.

| | 500,000: all up | a zone down | back | 1,000,000: all up | a zone down | back |
| --- | --- | --- | --- | --- | --- | --- |
| Served, thousands a second | 504 | 501 | 500 | 1,017 | 972 | 648 |
| µs an event in the nodes | 252 | 190 | 277 | 152 | 128 | 223 |
| and in their machines | 320 | 234 | 341 | 186 | 153 | 276 |
| A load's median second: p50, ms | 31; 34; 67 | 47; 56; 111 | 42; 61; 65 | 73; 168; 1,565 | 112; 8,258; 12,976 | 6,390; 22,675; 40,894 |
| and its p99 | 206; 240; 301 | 367; 399; 511 | 655; 852; 881 | 8,913; 13,238; 14,483 | 2,859; 10,977; 13,894 | 23,593; 41,157; 56,361 |
| Its worst second's p99 | 688; 856; 2,769 | 4,686; 5,308; 5,407 | 8,913; 11,403; 15,925 | 24,379; 26,345; 30,802 | 10,551; 28,705; 30,015 | 54,264; 72,876; 81,265 |
| Stolen from a load, % | 15; 27; 52 | 13; 43; 54 | 11; 41; 45 | 19; 30; 34 | 15; 41; 48 | 8.3; 36; 38 |
| Idle on a load, % | 39; 48; 55 | 48; 54; 59 | 44; 45; 48 | 33; 40; 44 | 37; 50; 51 | 44; 49; 50 |
| A node's cores, %: in the node | 50; 55; 58 | 53; 60; 64 | 50; 60; 67 | 58; 66; 66 | 68; 71; 72 | 51; 67; 69 |
| outside it | 13; 16; 19 | 13; 15; 17 | 12; 15; 17 | 14; 16; 17 | 13; 14; 15 | 12; 16; 16 |
| stolen | 9.9; 54; 64 | 7.1; 35; 41 | 11; 48; 73 | 6.8; 40; 72 | 5.4; 19; 22 | 5.6; 32; 68 |
| idle, with a thread on the disk | 1.0; 1.5; 2.0 | 0.7; 1.1; 1.3 | 1.0; 1.2; 1.4 | 0.7; 1.1; 2.3 | 0.5; 0.8; 1.3 | 0.9; 1.3; 1.6 |
| idle | 23; 32; 53 | 23; 29; 34 | 22; 28; 35 | 14; 32; 57 | 12; 21; 22 | 21; 38; 43 |
| Time with a thread that waits for a core, % | 36; 40; 41 | 37; 39; 39 | 36; 40; 43 | 39; 41; 43 | 38; 40; 41 | 33; 40; 41 |
| Disk: written, MB/s | 99; 103; 104 | 85; 95; 104 | 103; 181; 186 | 161; 174; 201 | 157; 173; 187 | 135; 183; 229 |
| read, MB/s | 6.9; 16; 21 | 0.8; 4.9; 5.6 | 2.3; 6.1; 7.1 | 2.3; 10; 16 | 0.8; 2.7; 5.5 | 0.9; 5.7; 7.3 |
| Sent to peers, MB/s | 20; 22; 23 | 15; 16; 16 | 25; 37; 43 | 36; 41; 44 | 23; 27; 28 | 30; 44; 49 |
| Shards hosted | 19; 21; 22 | 27; 29; 30 | 17; 20; 22 | 18; 20; 21 | 23; 27; 31 | 16; 22; 25 |
| Mean ms: of a batch | 30; 128; 223 | 74; 105; 121 | 51; 181; 294 | 82; 231; 403 | 136; 182; 208 | 57; 146; 161 |
| of a sync | 1.3; 5.0; 9.4 | 1.6; 2.9; 4.1 | 1.7; 4.8; 23 | 2.4; 6.0; 25 | 3.3; 4.2; 4.3 | 1.7; 3.0; 17 |
| of a wait for admission | 0.8; 5.9; 21 | 1.0; 6.2; 15 | 0.8; 3.3; 12 | 4.9; 20; 94 | 7.3; 13; 15 | 2.0; 18; 20 |
| Changes of host | 63 | 174 | 366 | 104 | 303 | 310 |
| Step admission, ms: p50; p99 at most | 0.1; 2 | 0.1; 8 | 0.1; 8 | 0.1; 50 | 0.1; 100 | 0.1; 50 |
| Step lane, ms: p50; p99 at most | 0.5; 16 | 0.5; 25 | 0.5; 25 | 2; 100 | 4; 100 | 2; 100 |
| Step turn, ms: p50; p99 at most | 0.1; 4 | 0.25; 4 | 0.25; 8 | 0.5; 8 | 0.5; 8 | 0.5; 8 |
| Step proposal, ms: p50; p99 at most | 8; 100 | 8; 250 | 8; 250 | 8; 250 | 16; 250 | 8; 250 |
| Step replication, ms: p50; p99 at most | 16; 250 | 25; 250 | 16; 250 | 25; 500 | 50; 250 | 25; 250 |
| Step apply, ms: p50; p99 at most | 0.1; 8 | 0.25; 8 | 0.25; 16 | 0.25; 25 | 0.5; 25 | 0.25; 25 |
| Step answer, ms: p50; p99 at most | 0.1; 8 | 0.1; 16 | 0.1; 16 | 0.25; 25 | 0.5; 50 | 0.25; 25 |
| The nodes' CPU, %: collecting garbage |  | 1 | 1 | 1 | 1 | 1 |
| The nodes' CPU, %: sending and receiving |  | 9 | 10 | 10 | 7 | 9 |
| The nodes' CPU, %: flushing and merging |  | 13 | 16 | 14 | 13 | 17 |
| The nodes' CPU, %: writing the log |  | 3 | 4 | 3 | 3 | 3 |
| The nodes' CPU, %: reading the store |  | 8 | 10 | 7 | 12 | 12 |
| The nodes' CPU, %: applying |  | 10 | 13 | 13 | 8 | 12 |
| The nodes' CPU, %: turns and mail |  | 33 | 26 | 33 | 38 | 28 |
| The nodes' CPU, %: Raft |  | 13 | 14 | 13 | 10 | 11 |
| The nodes' CPU, %: the gateway |  | 2 | 2 | 2 | 2 | 2 |
| The nodes' CPU, %: scheduling, and the rest |  | 7 | 5 | 4 | 5 | 6 |

| Phase | Limit | Half; 90%; the last | Why the last was last |
| --- | --- | --- | --- |
| A load stores its part, s | 55 to 70 | 316; 339; 386 | A slower machine, with 55% stolen. |
| A load's longest wait at the loss, at 500,000, s | 0.25 | 5.6; 6.3; 7.2 | Waiting for others: it was 60% idle. |
| At 1,000,000 | 0.25 | 15; 19; 20 | The same. Sends waited as long before the cut. |
| A node catches up, at 500,000, s | 11 | 64; 96; 144 | A slower machine, with 73% stolen. |
| At 1,000,000 | 22 | 104; 120; 229 | The same one. |

1. **The long waits are not gone.** At 500,000 the longest fell from 26 s to between 14 and 20, and every other latency was worse than in 550. At 1,000,000 with a zone down the p99 fell from 7.5 s to 2.9, and the lanes' and turns' steps have shorter tails.
2. **Catch-up was no faster,** and an event costs what it did: 128 µs, against 129.
3. **After the return the cluster served only 648,000 a second,** where it had served 958,000. The cause is below.
4. One node ran its handlers in workers for a time, because a peer did not answer.

## What stands in the way: the runs' merges

At 1,000,000 a node's runs pile up steadily, from 11 to about 35 in two and a half minutes. Some tier then passes three times its fan, and admission brakes the node to as little as 10,000 sends a second, a fifth of its share.
That happened on 14 of the 24 survivors, for 10 to 80 s of the 190. In 550 it happened on 7, for 10 to 40 s, and we did not notice. It did not happen at 500,000.
The clients' memory then fills with those nodes' messages, and all other hosts are left idle.

One braked node had under 3% stolen, was 45% idle and took 9,300 turns a second. Its timers were up to 50 s late. **Its one merger used a quarter of a core,** though merges in debt are meant to hurry, and the debt lasted for two minutes.
So the merger mostly waits, and a profile of the processor does not say for what. Candidates, by reading only: its syncs and saves, the deadlines of background work, and the room that it leaves while a snapshot is open. Those disks had 10 GB free.

This needs no cluster to pursue: one node that takes 45,000 events a second for five minutes should show it. Our runs on one machine have been too short for a tier to fill.

The two borrowings took 112 and 139 core-hours.
