# Where the time goes at full size

## The questions, written beforehand

The one run on 36 machines ([296](296-the-full-size.md)) used `InOrderNew`, and kept nine samples of the counters. One machine of 32 cores bears a tenth of the load, has one disk for nine nodes, and has no slow machine. So it cannot say:

1. With the default order, at half of the target and at all of it, how long does an event take, beside what the bare machines need?
2. In each phase, what do the machines compute, send, write and wait for? Which are last, and why?
3. After the changes to failover and return, which of these have moved?

The target names 36 nodes of 8 cores, so no smaller cluster answers them. Twelve more make the load, two more than last time, since some are robbed of their time.
Each borrowing is one timetable of about 20 minutes: store 400 million shipments, and then lose a zone for 90 s at each rate.

## Method

`bench/machines` has the scripts. There are 36 nodes of 8 cores in three zones, with TLS, `--memory 16GiB` and otherwise default settings. Twelve Go clients send the Parcelwise mix in the default order, with random ids: 400 million shipments stored, 20 million active by Zipf, and a tenth of the events cold.
After 20 s of warm-up, all are up for 30 s, a zone's packets are dropped for 90 s, and it is back for 70 s. "A zone down" leaves out the first 10 s, which the row of the loss has.

They are virtual machines that share their hosts with other tenants. Their network runs through tunnels on their own cores, and a round trip takes 2 ms. **Each column is one run.** Three figures in a cell are those of half of the machines, of 90%, and of the last.

## The limits

| | Limit | How it is counted |
| --- | --- | --- |
| An event's time | 2.1 ms typically, and 3.2 ms for the slowest 1% | `bench/floor`, a bare replicated sync at 267 a second, on the median machine at the end of the second run. By machine the p99 was 3.2; 7.0; 15 ms. |
| CPU for an event | 30 to 39 µs | Prototypes of the bare path took 12 to 21. Add 4 on each replica for the store, and 6 for reads. |
| Rate, by processors | 3.9 million a second | 192 surviving cores, less 12% for the tunnels and 9% stolen, at 39 µs. |
| Rate, by disks | 2 million a second | A disk wrote 337 MB/s (243 to 443), and a survivor writes 158 at 956,000 a second. With today's bytes, the disk comes first. |
| Storing 400 million | 55 to 70 s | The same µs on 288 cores, less a quarter. |
| A failover | About 0.25 s | TCP's least time-out, below which silence is no evidence, and two round trips. |
| Catching up on 90 s | About 11 s, at 500,000 a second | 1.8 GB of log, written twice at 337 MB/s. |

We first timed the bare sync just after the machines had started and written a gigabyte. Its p99 was then 24 ms on the median one, and we took that for the limit. The second run had 56 ms at that point, and 3.2 at its end, so that was wrong.

## Before the work on failover and return

This is 1f78b599. No answer or total was wrong. At 500,000 one load, with 65% of its time stolen, ran 26 s behind, and its check of totals was cut short; it is left out of those columns' latencies.

| | 500,000: all up | a zone down | back | 1,000,000: all up | a zone down | back |
| --- | --- | --- | --- | --- | --- | --- |
| Served, thousands a second | 489 | 499 | 498 | 893 | 956 | 890 |
| µs an event in the nodes | 244 | 200 | 267 | 165 | 131 | 178 |
| and in their machines | 316 | 246 | 338 | 206 | 154 | 216 |
| A load's median second: p50, ms | 32; 50; 54 | 56; 105; 121 | 39; 100; 114 | 60; 23,986; 24,510 | 247; 43,516; 50,201 | 289; 35,914; 82,313 |
| and its p99 | 161; 190; 240 | 304; 366; 406 | 240; 397; 403 | 1,188; 25,035; 25,952 | 7,799; 52,298; 54,133 | 14,483; 58,982; 93,848 |
| Its worst second's p99 | 1,065; 1,671; 1,704 | 918; 1,335; 1,458 | 2,040; 2,769; 3,572 | 6,619; 30,015; 31,064 | 31,588; 65,798; 77,070 | 43,516; 106,955; 114,819 |
| Stolen from a load, % | 23; 42; 65 | 15; 53; 66 | 10.0; 53; 65 | 14; 57; 61 | 16; 35; 57 | 11; 37; 55 |
| Idle on a load, % | 35; 42; 44 | 42; 49; 55 | 40; 52; 52 | 32; 39; 42 | 38; 50; 57 | 36; 45; 49 |
| A node's cores, %: in the node | 43; 55; 60 | 53; 59; 61 | 48; 56; 62 | 52; 66; 67 | 68; 73; 75 | 62; 70; 71 |
| outside it | 12; 16; 19 | 13; 15; 15 | 13; 16; 17 | 13; 16; 18 | 12; 13; 14 | 12; 14; 15 |
| stolen | 13; 31; 50 | 8.9; 19; 43 | 7.5; 39; 46 | 11; 35; 41 | 5.9; 26; 34 | 5.7; 23; 44 |
| idle, with a thread on the disk | 1.1; 1.9; 2.2 | 0.8; 1.1; 1.4 | 1.1; 1.7; 2.6 | 0.9; 1.7; 2.1 | 0.6; 1.0; 1.2 | 0.7; 1.1; 1.5 |
| idle | 29; 41; 48 | 23; 30; 32 | 25; 34; 44 | 19; 29; 37 | 12; 16; 19 | 17; 41; 45 |
| Time with a thread that waits for a core, % | 31; 39; 40 | 36; 39; 39 | 34; 39; 39 | 38; 40; 41 | 37; 40; 42 | 35; 39; 40 |
| Disk: written, MB/s | 82; 88; 91 | 92; 95; 95 | 86; 180; 195 | 136; 150; 155 | 158; 171; 179 | 152; 178; 204 |
| read, MB/s | 1.6; 4.7; 5.3 | 2.3; 4.0; 4.3 | 2.4; 7.2; 8.2 | 5.3; 16; 21 | 1.6; 6.3; 13 | 2.1; 5.0; 10 |
| Sent to peers, MB/s | 17; 25; 31 | 12; 16; 18 | 20; 44; 54 | 26; 44; 59 | 23; 31; 35 | 29; 60; 75 |
| Shards hosted | 16; 25; 31 | 22; 32; 33 | 16; 24; 33 | 15; 25; 34 | 23; 31; 36 | 13; 27; 34 |
| Mean ms: of a batch | 19; 35; 117 | 47; 74; 85 | 38; 54; 66 | 46; 82; 230 | 143; 200; 249 | 102; 189; 227 |
| of a sync | 1.1; 1.9; 3.3 | 1.4; 3.7; 4.4 | 1.3; 2.7; 5.6 | 2.1; 3.7; 5.1 | 3.2; 5.0; 6.8 | 2.4; 3.9; 4.6 |
| of a wait for admission | 1.0; 6.4; 34 | 1.5; 4.8; 7.1 | 1.8; 5.3; 8.3 | 4.6; 12; 15 | 11; 18; 20 | 6.0; 13; 16 |
| Changes of host | 43 | 37 | 232 | 82 | 14 | 175 |
| The nodes' CPU, %: collecting garbage |  | 2 | 2 |  | 3 | 2 |
| The nodes' CPU, %: sending and receiving |  | 9 | 10 |  | 6 | 8 |
| The nodes' CPU, %: flushing and merging |  | 16 | 14 |  | 12 | 14 |
| The nodes' CPU, %: writing the log |  | 3 | 4 |  | 3 | 3 |
| The nodes' CPU, %: reading the store |  | 8 | 9 |  | 11 | 11 |
| The nodes' CPU, %: applying |  | 12 | 16 |  | 10 | 12 |
| The nodes' CPU, %: turns and mail |  | 31 | 25 |  | 40 | 32 |
| The nodes' CPU, %: Raft |  | 11 | 13 |  | 8 | 10 |
| The nodes' CPU, %: the gateway |  | 2 | 2 |  | 2 | 2 |
| The nodes' CPU, %: scheduling, and the rest |  | 6 | 5 |  | 5 | 5 |

No profile fell within the seconds with all up.

| Phase | Limit | Half; 90%; the last | Why the last was last |
| --- | --- | --- | --- |
| A load stores its part, s | 55 to 70 | 294; 382; 392 | A slower machine: 43% of its time was stolen. |
| A load's longest wait at the loss, at 500,000, s | 0.25 | 4.0; 4.8; 5.4 | A fault, and waiting for others. Nothing was stolen from it. Shards had hosts about 2 s after the cut, and the clients took as long again. |
| At 1,000,000 | 0.25 | 8.7; 40; 41 | A slower machine, with 50% stolen. It was already behind. |
| A node catches up, at 500,000, s | 11 | 59; 74; 105 | A slower machine: 39% stolen. All fetch only some 33 MB/s, since their leaders throttle them. |
| At 1,000,000 | 22 | 114; 127; 135 | The same: 40% stolen. The load had ended after 70 s. |

### What it says

1. **At half of the target the machines mostly wait, for each other.** With a zone down a node is 23% idle, admission takes 1.5 ms and a sync 1.4. Yet a batch takes 47 ms at its host. Over one sound load's whole run, the p50 of a send was 44 ms, and of a read 16.
   A node with 2% stolen is the median one. Our reading is that a batch is answered only with the slowest of its shards, and so waits for the most robbed of its host's peers. No counter of this run shows that directly.
2. **At the target they are busy.** A survivor computes for 68% of its time, and its tunnels for 12%. Of its 131 µs, which is 3.4 times the limit, turns and mail take 40%. Nearly half of all events activate an actor.
3. **The tail at the target is of refused sends.** A batch takes 143 ms, but the p99 is 8 s, on loads that are 38% idle. Hosts answer 67,000 sends a second with `overloaded`.
4. **The last machines are the robbed ones,** and hosting answers them badly. It was moved 540 times in 20 minutes, and left nodes with 0 to 36 shards. The slowest hosts at the target had only 8 to 17% stolen.
5. **The return no longer stalls as it did in [312](312-why-the-full-size-did-not-heal.md),** probably since this shorter run left the disks 12 GB or more for logs. It still served only 890,000 a second.

The borrowing took 23 minutes, or 145 core-hours.

## After it

This is 52c60ca6: failover by node, news of hosts, a ring with half the shards, hosting by capacity, answers in parts, overlapping chains, kept logs, and a larger heap.
These were other machines. They lacked AVX-512, but did a fixed piece of work within 5% of the first ones' time, and far less was stolen from most. No answer or total was wrong.

| | 500,000: all up | a zone down | back | 1,000,000: all up | a zone down | back |
| --- | --- | --- | --- | --- | --- | --- |
| Served, thousands a second | 500 | 499 | 501 | 909 | 544 | 528 |
| µs an event in the nodes | 260 | 213 | 288 | 199 | 221 | 287 |
| and in their machines | 347 | 269 | 372 | 247 | 266 | 352 |
| A load's median second: p50, ms | 17; 19; 22 | 30; 32; 33 | 30; 31; 34 | 206; 1,466; 2,359 | 22,741; 25,035; 25,690 | 58,458; 65,798; 66,322 |
| and its p99 | 52; 54; 58 | 408; 446; 469 | 5,407; 8,323; 11,993 | 15,139; 15,729; 15,729 | 56,754; 63,439; 65,405 | 92,275; 97,518; 104,858 |
| Its worst second's p99 | 305; 395; 430 | 6,324; 7,668; 7,963 | 41,157; 50,856; 51,380 | 27,787; 35,914; 37,749 | 98,566; 106,430; 106,955 | 156,238; 166,724; 169,869 |
| Stolen from a load, % | 0.6; 6.6; 22 | 0.8; 7.6; 14 | 1.4; 7.4; 11 | 1.2; 4.7; 8.7 | 7.5; 17; 18 | 6.7; 19; 24 |
| Idle on a load, % | 44; 48; 52 | 48; 50; 55 | 41; 43; 48 | 35; 36; 38 | 38; 44; 48 | 38; 42; 50 |
| A node's cores, %: in the node | 48; 52; 55 | 55; 62; 64 | 51; 57; 70 | 62; 71; 72 | 64; 69; 71 | 57; 68; 72 |
| outside it | 16; 19; 20 | 15; 16; 19 | 15; 17; 20 | 15; 17; 19 | 13; 15; 16 | 12; 15; 16 |
| stolen | 2.1; 8.1; 57 | 1.7; 6.1; 42 | 1.6; 8.1; 51 | 2.2; 6.8; 36 | 3.9; 14; 37 | 7.0; 21; 30 |
| idle, with a thread on the disk | 1.0; 1.3; 1.9 | 0.6; 0.9; 1.0 | 0.9; 1.2; 1.6 | 0.7; 1.0; 2.1 | 0.5; 0.7; 0.9 | 0.7; 1.3; 1.5 |
| idle | 31; 39; 70 | 23; 30; 32 | 28; 38; 51 | 16; 25; 26 | 15; 23; 30 | 21; 45; 60 |
| Time with a thread that waits for a core, % | 35; 38; 39 | 36; 38; 39 | 35; 37; 39 | 38; 39; 41 | 35; 37; 40 | 35; 38; 40 |
| Disk: written, MB/s | 81; 86; 90 | 91; 93; 97 | 82; 166; 172 | 143; 159; 163 | 95; 107; 108 | 98; 139; 158 |
| read, MB/s | 1.5; 4.5; 6.3 | 2.2; 4.9; 5.5 | 1.4; 6.5; 7.3 | 2.6; 7.1; 7.4 | 1.4; 3.0; 4.4 | 1.6; 3.5; 3.6 |
| Sent to peers, MB/s | 16; 18; 19 | 12; 13; 14 | 25; 34; 37 | 28; 33; 34 | 13; 14; 15 | 18; 34; 39 |
| Shards hosted | 8.0; 9.0; 9.0 | 11; 12; 13 | 7.0; 10; 13 | 7.0; 10; 12 | 10; 13; 15 | 7.0; 11; 14 |
| Mean ms: of a batch | 12; 16; 37 | 35; 118; 130 | 25; 106; 277 | 100; 430; 531 | 172; 298; 539 | 98; 289; 807 |
| of a sync | 0.8; 1.4; 6.0 | 1.3; 2.4; 5.6 | 1.0; 1.9; 6.9 | 2.0; 4.1; 10 | 2.5; 4.6; 9.2 | 2.5; 4.6; 9.2 |
| of a wait for admission | 0.2; 1.2; 7.1 | 3.0; 5.8; 14 | 1.0; 6.1; 8.7 | 8.9; 18; 29 | 6.5; 13; 31 | 5.0; 10; 26 |
| Changes of host | 20 | 83 | 183 | 79 | 125 | 164 |
| Step admission, ms: p50; p99 at most | 0.1; 0.1 | 0.1; 8 | 0.1; 8 | 0.1; 50 | 0.1; 50 | 0.1; 50 |
| Step lane, ms: p50; p99 at most | 0.25; 8 | 0.25; 100 | 0.25; 500 | 4; 1000 | 4; over 1000 | 2; 1000 |
| Step turn, ms: p50; p99 at most | 0.25; 4 | 0.25; 50 | 0.25; 100 | 1; 250 | 1; 250 | 1; 500 |
| Step proposal, ms: p50; p99 at most | 4; 16 | 8; 100 | 4; 100 | 8; 100 | 8; 250 | 8; 250 |
| Step replication, ms: p50; p99 at most | 8; 25 | 16; 250 | 16; 100 | 25; 100 | 50; 250 | 50; 250 |
| Step apply, ms: p50; p99 at most | 0.25; 4 | 0.25; 16 | 0.25; 16 | 0.5; 25 | 0.5; 25 | 0.5; 25 |
| Step answer, ms: p50; p99 at most | 0.1; 4 | 0.25; 16 | 0.25; 16 | 1; 50 | 2; 50 | 1; 50 |
| The nodes' CPU, %: collecting garbage |  | 1 | 1 |  | 1 | 1 |
| The nodes' CPU, %: sending and receiving |  | 9 | 10 |  | 8 | 9 |
| The nodes' CPU, %: flushing and merging |  | 14 | 11 |  | 10 | 11 |
| The nodes' CPU, %: writing the log |  | 2 | 3 |  | 2 | 2 |
| The nodes' CPU, %: reading the store |  | 9 | 10 |  | 12 | 12 |
| The nodes' CPU, %: applying |  | 9 | 13 |  | 7 | 11 |
| The nodes' CPU, %: turns and mail |  | 35 | 30 |  | 42 | 35 |
| The nodes' CPU, %: Raft |  | 12 | 13 |  | 10 | 11 |
| The nodes' CPU, %: the gateway |  | 2 | 2 |  | 2 | 2 |
| The nodes' CPU, %: scheduling, and the rest |  | 7 | 6 |  | 5 | 5 |

A step's figures are the bounds of the buckets that hold them.

| Phase | Limit | Half; 90%; the last | Why the last was last |
| --- | --- | --- | --- |
| A load stores its part, s | 55 to 70 | 518; 526; 531 | There is no tail: all waited for the cluster, which was slower by 40%. |
| A load's longest wait at the loss, at 500,000, s | 0.25 | 7.0; 8.3; 8.7 | Waiting for others. Shards had hosts a second sooner than before, and the sends of the first two seconds had a p99 under 0.7 s on the load that we read. The long waits came after that. |
| At 1,000,000 | 0.25 | 50; 52; 53 | The cluster was overloaded before the cut. |
| A node catches up, at 500,000, s | 11 | 63; 83; 90 | Waiting for others: it was 41% idle. |
| At 1,000,000 | 22 | 94; 119; 142 | A slower machine, with 28% stolen. |

### What it says

1. **With room to spare it is faster.** At 500,000 with all up, the p50 fell from 32 to 17 ms and the p99 from 161 to 52. Part of that is less stolen time. That is still 8 and 16 times the limit, and most of it is the steps of proposal and replication.
2. **Where a host is overloaded it is much worse.** At 500,000 some sends waited 54 s, where none had waited 6. At the target the cluster fell to 544,000 a second with a zone down, where it had served 956,000. [365](365-a-collapse-under-overload.md) has what we know of the cause.
3. **The last nodes were not the robbed ones.** After the return at 500,000, two nodes with 2 and 3% stolen gave 72% of the refusals. Their sends waited 100 ms for a lane on average, where most nodes' waited under 10, and one of them hosted only four shards and was 25% idle.
4. Hosting was moved 1,519 times, and given back 1,200 times.

This borrowing took 23 minutes too, or 149 core-hours.
