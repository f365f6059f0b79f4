# The full size, beside the last release

## The questions, written beforehand

Since [the last run](603-the-rate-that-holds.md) the heap keeps a steady size, a busy actor's sends drain faster behind slow commits, and the log, the store and a send's path have been worked on.
Every run on 36 machines so far has had other machines, which differ by more than most of our changes.

1. On the same machines, what do these changes gain at a million events a second, through a zone's loss and return? Is the million served whole, and what is the longest wait?
2. At 200,000, how many bare replicated syncs does a commit take?
3. Where does the time go now?

The target is stated for 36 nodes, and [nine have hidden a collapse before](365-a-collapse-under-overload.md). So we use 36 nodes and 12 loads, by [the method of 364](364-where-the-time-goes-at-full-size.md), once for each build.
0c2b6e74 goes first. Before the second build the stores are deleted, and the machines get time to give their memory back, which we check by timing a first touch.

## The answers

Old is 0c2b6e74, and new is 3fd0c985. Each ran once, with its own client. **No answer was wrong,** among 460 million events. Three figures in a cell are those of half of the machines, of 90%, and of the last.
A first touch was as dear before the second run as before the first, on the seven machines that we read. **But other tenants took more during the second:** with a zone down, 22% of the time of the node at the 90th percentile, against 6%.

| At 1,000,000 | Old: all up | a zone down | back | New: all up | a zone down | back |
| --- | --- | --- | --- | --- | --- | --- |
| Served, thousands a second | 1,002 | 1,006 | 1,000 | 1,001 | 996 | 999 |
| µs an event in the nodes | 157 | 124 | 168 | 147 | 114 | 162 |
| and in their machines | 204 | 150 | 213 | 194 | 141 | 207 |
| A load's median second: p50, ms | 31; 34; 77 | 88; 128; 132 | 56; 65; 131 | 28; 30; 30 | 66; 68; 76 | 54; 74; 84 |
| and its p99 | 117; 122; 213 | 3,695; 4,932; 7,569 | 799; 1,075; 1,913 | 202; 218; 219 | 2,769; 3,785; 5,423 | 1,913; 2,327; 2,949 |
| Its worst second's p99 | 328; 420; 1,180 | 11,862; 15,139; 28,312 | 4,686; 8,258; 8,782 | 1,065; 2,007; 3,064 | 12,321; 17,957; 23,200 | 15,270; 17,695; 18,481 |
| Stolen from a load, % | 2.0; 6.9; 7.0 | 3.1; 5.1; 21 | 2.0; 16; 23 | 3.1; 6.3; 6.7 | 3.7; 6.9; 11 | 4.0; 9.2; 9.7 |
| Idle on a load, % | 38; 42; 42 | 50; 53; 56 | 40; 44; 45 | 36; 39; 40 | 47; 50; 51 | 40; 43; 45 |
| A node's cores, %: in the node | 57; 62; 65 | 68; 70; 71 | 62; 68; 70 | 52; 61; 63 | 62; 67; 68 | 58; 64; 67 |
| outside it | 17; 19; 20 | 15; 16; 16 | 16; 17; 18 | 18; 20; 21 | 15; 17; 18 | 17; 18; 19 |
| stolen | 3.1; 11; 64 | 2.0; 6.4; 45 | 2.4; 6.0; 8.1 | 2.2; 25; 57 | 2.4; 22; 52 | 3.1; 14; 54 |
| idle, with a thread on the disk | 0.8; 1.1; 1.3 | 0.5; 0.8; 2.3 | 0.7; 1.1; 2.0 | 0.7; 1.1; 1.4 | 0.7; 0.9; 1.3 | 0.8; 1.3; 1.6 |
| idle | 21; 26; 29 | 15; 19; 27 | 17; 34; 59 | 23; 29; 32 | 17; 21; 31 | 20; 25; 27 |
| Time with a thread that waits for a core, % | 41; 42; 43 | 40; 41; 42 | 39; 42; 42 | 40; 42; 43 | 41; 42; 44 | 40; 43; 45 |
| Disk: written, MB/s | 146; 159; 170 | 193; 210; 215 | 184; 239; 316 | 96; 105; 145 | 158; 179; 189 | 148; 214; 236 |
| read, MB/s | 0.5; 1.1; 1.4 | 2.3; 4.4; 4.7 | 1.6; 6.9; 9.6 | 0.1; 0.4; 1.0 | 0.3; 0.8; 1.2 | 0.9; 2.9; 7.2 |
| Sent to peers, MB/s | 33; 35; 36 | 24; 26; 27 | 41; 53; 59 | 34; 36; 37 | 25; 30; 31 | 41; 66; 71 |
| Shards hosted | 15; 16; 17 | 21; 25; 26 | 15; 21; 24 | 16; 17; 18 | 24; 28; 29 | 15; 20; 21 |
| Mean ms: of a batch | 27; 46; 51 | 118; 204; 317 | 48; 114; 141 | 25; 60; 153 | 111; 238; 270 | 58; 167; 217 |
| of a sync | 1.3; 2.4; 13 | 2.4; 3.5; 4.0 | 1.6; 2.7; 4.3 | 1.1; 3.7; 8.1 | 1.8; 3.4; 17 | 1.7; 2.9; 11 |
| of a wait for admission | 2.0; 4.9; 7.1 | 8.8; 14; 17 | 2.4; 9.2; 15 | 0.6; 8.1; 9.2 | 4.4; 9.0; 17 | 1.9; 6.0; 8.8 |
| Changes of host | 31 | 186 | 284 | 32 | 262 | 306 |
| Step admission, ms: p50; p99 at most | 0.1; 4 | 0.1; 100 | 0.1; 25 | 0.1; 2 | 0.1; 25 | 0.1; 16 |
| Step lane, ms: p50; p99 at most | 0.5; 16 | 4; 100 | 2; 50 | 0.5; 16 | 2; 50 | 1; 50 |
| Step turn, ms: p50; p99 at most | 0.25; 4 | 0.5; 8 | 0.25; 8 | 0.1; 4 | 0.25; 8 | 0.25; 8 |
| Step proposal, ms: p50; p99 at most | 8; 25 | 16; 250 | 8; 100 | 8; 25 | 8; 100 | 8; 50 |
| Step replication, ms: p50; p99 at most | 16; 50 | 50; 250 | 25; 250 | 16; 100 | 25; 1000 | 25; 1000 |
| Step apply, ms: p50; p99 at most | 0.25; 8 | 0.25; 25 | 0.25; 16 | 0.25; 4 | 0.25; 8 | 0.25; 16 |
| Step answer, ms: p50; p99 at most | 0.25; 8 | 0.5; 50 | 0.25; 25 | 0.1; 8 | 0.25; 50 | 0.25; 25 |
| The nodes' CPU, %: collecting garbage |  | 1 | 1 |  | 1 | 1 |
| The nodes' CPU, %: sending and receiving |  | 7 | 9 |  | 8 | 9 |
| The nodes' CPU, %: flushing and merging |  | 13 | 12 |  | 12 | 16 |
| The nodes' CPU, %: writing the log |  | 2 | 3 |  | 3 | 3 |
| The nodes' CPU, %: reading the store |  | 10 | 11 |  | 8 | 9 |
| The nodes' CPU, %: applying |  | 8 | 11 |  | 10 | 12 |
| The nodes' CPU, %: turns and mail |  | 36 | 31 |  | 37 | 28 |
| The nodes' CPU, %: Raft |  | 10 | 12 |  | 12 | 11 |
| The nodes' CPU, %: the gateway |  | 2 | 2 |  | 1 | 1 |
| The nodes' CPU, %: scheduling, and the rest |  | 10 | 8 |  | 8 | 10 |

No profile fell within the seconds with all up. The limits are [those of 364](364-where-the-time-goes-at-full-size.md#the-limits).

| Phase | Limit | Old | New | Why the last was last, in the new run |
| --- | --- | --- | --- | --- |
| A load stores its part, s | 55 to 70 | 182; 206; 213 | 155; 180; 187 | A slower machine, with 11% stolen |
| A load's longest wait at the loss, s | 0.25 | 4.2; 6.0; 7.9 | **7.9; 9.4; 9.8** | A fault, and waiting for others: it was 47% idle. |
| A node catches up, s | 22 | 97; 111; 127 | 84; 114; 128 | It was 19% idle, with 8% stolen. Not traced. |
| A bare replicated sync: p50, ms | | 1.9; 2.7; 3.5 | 1.8; 4.0; 10 | |
| A send at 200,000 with all up: p50, ms | That sync | 11; 11; 12 | 9.9; 11; 11 | There is hardly a tail. |

**1. An event is 4 to 8% cheaper, and with all up it writes a third less. No gain in the waits is shown.** Both builds served the whole million, so that is the machines' doing as much as ours. The longest wait was 32.5 s, and is 32.2.
The p99 of all sends was 4.2 s, and is 6.0; that of reads was 0.9 s, and is 0.27. With such unequal theft, one run each cannot tell a loss from none.

**2. At 200,000 a send takes 5.5 bare syncs,** where it took 5.8. With all up the median second's p99 was 25 ms, and 26 before. With a zone down it was 108 and 89, and the longest wait 1.8 s and 0.64.

**3. With a zone down the survivors compute for 62% of their time, and their tunnels for 15%.** They are on the disk for under 1%, and idle for 17%. A send waits for its commit, and the slowest wait for others.
The slowest nodes had 51 to 57% of their time stolen. They had shed all their shards, but with a zone down every commit of their replicas still needs them. Replication's p99 was up to a second, while admission and the lanes got shorter.
We infer that ordered sends queue behind those commits, as in [681](681-slow-commits-that-drew-sends-out.md). We did not trace it.

## On one machine

A quiet machine of 32 cores ran 0c2b6e74 and 768258b9 in turn, three times. **Its host took up to a quarter of its time in the first round,** which is the first figure of each cell. No answer was wrong.

| | Old | New |
| --- | --- | --- |
| `make bench`, saturated: thousands a second | 36, 244, 231 | 220, 261, 242 |
| µs an event | 261, 88, 91 | 83, 78, 83 |
| Nine nodes lose a zone at 100,000: the return's median second's p99, ms | 307, 56, 32 | 68, 28, 26 |
| Its worst second's | 1,368, 406, 236 | 360, 234, 41 |
| The longest wait, s | 8.7, 0.58, 0.39 | 0.97, 0.42, 0.35 |
| Bytes to the device, an event a replica, with the start and the catch-up | 2,014, 2,063, 2,056 | 1,357, 1,458, 1,436 |
| That drill at 80,000 | Not run | Missed, met, met |
| Against the batching PostgreSQL, on Zipf keys | 1.13, 1.12, 1.08 | 1.25, 1.20, 1.04 |

The run of 24 nodes against clusters of three fell into the robbed round, where the old code had 176%, and our time limit cut the new code's short. So we have no figure of it for the new code.

## What stands in the way

| Aim | Now | In the way |
| --- | --- | --- |
| The drill at 120,000, three times of three | 80,000, twice of three; 100,000 never | At 100,000 the return's median second has 26 to 28 ms, for 25. The survivors are [70 to 75% busy](700-even-flushes-and-spills-from-the-log.md) before any catch-up. |
| 1.0 kB an event a replica | 1.15 on 36 machines with all up, from 1.75; 1.9 with a zone down | The entry's 527 bytes ([690](690-rows-that-quote-their-entry.md)), merges, and the log that is kept for the absent. |
| 60 µs in `make bench`; 75 with a zone down | 78 to 83; 114 | A flat profile, of which turns and mail are 37%: [670](670-waiting-for-memory.md), [701](701-the-stores-processor-time.md). |
| The million, served whole | Met once, by both builds | The survivors have only a sixth of their time to spare. |
| No wait over 0.5 s | 32 s | With two replicas left, the slowest machine sets the commit of a twelfth of all shards. Moving hosts cannot mend that. |
| A commit of two bare syncs | 5.5 | Half a round, half a sync, and six waits for a processor ([682](682-the-commits-hand-overs.md)). |
| Twice the rival | 1.0 to 1.25 | A send costs 47 µs, and the rival's 44 to 54. |

The cluster was held for 29 minutes, or 185 core-hours.
