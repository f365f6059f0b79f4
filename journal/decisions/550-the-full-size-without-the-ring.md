# The full size without the ring

## The questions, written beforehand

After [the collapse under overload](365-a-collapse-under-overload.md) the ring was undone, and the client's chains stopped overlapping after a refusal. That code has run on 36 machines only for a minute, on an empty store.
Neither the collapse nor the waits of 54 s ever showed on one machine of 32 cores, nor on nine machines. So 36 nodes and 12 loads, by the method of [364](364-where-the-time-goes-at-full-size.md), are the fewest that can say:

1. On a deep store with a zone down, does the cluster again serve what 1f78b599 did?
2. Are the long waits at half of the target gone? If not, where do those sends wait?
3. Where does the time go now, before the lanes, the replication loop and the store are rewritten?

## The answers

This is df8c28be, and each column is one run. The limits are those of 364. Three figures in a cell are those of half of the machines, of 90%, and of the last.
No answer was wrong. At 1,000,000 no total was either. At 500,000 our time-out cut eleven loads' check of totals short, and with it their files, so the latencies there are of the twelfth. The logs of the one other that we read agree with it.

| | 500,000: all up | a zone down | back | 1,000,000: all up | a zone down | back |
| --- | --- | --- | --- | --- | --- | --- |
| Served, thousands a second | 500 | 500 | 500 | 1,014 | 965 | 958 |
| µs an event in the nodes | 246 | 195 | 271 | 159 | 129 | 169 |
| and in their machines | 334 | 254 | 362 | 204 | 158 | 212 |
| A load's median second: p50, ms | 19 | 24 | 22 | 52; 88; 1,352 | 112; 127; 159 | 3,686; 13,500; 14,483 |
| and its p99 | 91 | 98 | 159 | 623; 1,327; 2,458 | 7,487; 11,239; 11,469 | 39,584; 47,972; 53,215 |
| Its worst second's p99 | 1,311 | 352 | 23,200 | 13,173; 19,137; 19,268 | 29,098; 39,584; 41,943 | 79,692; 99,615; 105,906 |
| Stolen from a load, % | 12; 30; 51 | 12; 27; 42 | 7.6; 20; 33 | 10; 26; 33 | 6.5; 23; 25 | 3.9; 17; 20 |
| Idle on a load, % | 41; 48; 49 | 43; 52; 52 | 39; 46; 48 | 33; 36; 38 | 38; 43; 48 | 40; 44; 45 |
| A node's cores, %: in the node | 45; 49; 55 | 52; 56; 57 | 48; 53; 54 | 58; 63; 65 | 66; 70; 71 | 61; 67; 70 |
| outside it | 15; 19; 21 | 16; 17; 19 | 17; 19; 22 | 16; 19; 21 | 15; 16; 17 | 15; 18; 18 |
| stolen | 6.2; 20; 32 | 3.0; 9.7; 23 | 2.7; 14; 31 | 4.8; 21; 26 | 2.1; 14; 16 | 4.4; 16; 51 |
| idle, with a thread on the disk | 1.0; 1.8; 2.2 | 0.7; 0.8; 1.0 | 1.0; 1.2; 1.8 | 0.8; 0.9; 1.3 | 0.5; 0.6; 0.7 | 0.6; 0.9; 1.2 |
| idle | 31; 40; 45 | 27; 37; 39 | 28; 39; 42 | 17; 29; 37 | 14; 20; 25 | 18; 33; 38 |
| Time with a thread that waits for a core, % | 37; 41; 42 | 39; 41; 44 | 39; 41; 41 | 41; 43; 43 | 40; 41; 42 | 40; 42; 43 |
| Disk: written, MB/s | 83; 86; 90 | 93; 95; 96 | 86; 182; 189 | 168; 182; 203 | 161; 169; 170 | 161; 175; 186 |
| read, MB/s | 0.9; 2.7; 4.7 | 2.1; 3.1; 4.4 | 2.1; 7.4; 10 | 2.3; 5.2; 9.9 | 0.8; 1.6; 2.3 | 0.9; 3.1; 4.9 |
| Sent to peers, MB/s | 18; 21; 21 | 12; 13; 13 | 30; 33; 34 | 32; 35; 36 | 23; 24; 25 | 32; 42; 45 |
| Shards hosted | 17; 19; 20 | 22; 23; 24 | 16; 18; 18 | 15; 17; 17 | 22; 24; 26 | 15; 20; 21 |
| Mean ms: of a batch | 15; 25; 32 | 29; 44; 51 | 20; 45; 79 | 47; 68; 108 | 116; 161; 226 | 82; 186; 292 |
| of a sync | 0.8; 1.7; 2.0 | 1.0; 2.0; 4.4 | 0.9; 1.7; 3.9 | 2.2; 3.7; 4.4 | 2.9; 5.5; 6.6 | 2.0; 3.3; 5.6 |
| of a wait for admission | 0.4; 2.0; 9.2 | 0.4; 2.5; 4.8 | 0.4; 2.5; 13 | 4.5; 9.4; 16 | 7.9; 16; 19 | 4.2; 15; 27 |
| Changes of host | 74 | 57 | 264 | 67 | 225 | 329 |
| Step admission, ms: p50; p99 at most | 0.1; 0.1 | 0.1; 0.5 | 0.1; 1 | 0.1; 25 | 0.1; 100 | 0.1; 100 |
| Step lane, ms: p50; p99 at most | 0.25; 16 | 0.25; 16 | 0.25; 16 | 1; 50 | 4; 250 | 2; 500 |
| Step turn, ms: p50; p99 at most | 0.1; 2 | 0.1; 4 | 0.1; 8 | 0.25; 8 | 0.5; 100 | 0.5; 250 |
| Step proposal, ms: p50; p99 at most | 4; 16 | 8; 50 | 4; 50 | 8; 100 | 8; 100 | 8; 250 |
| Step replication, ms: p50; p99 at most | 8; 50 | 16; 100 | 8; 100 | 25; 100 | 50; 250 | 25; 250 |
| Step apply, ms: p50; p99 at most | 0.1; 4 | 0.1; 4 | 0.1; 8 | 0.25; 16 | 0.5; 16 | 0.25; 16 |
| Step answer, ms: p50; p99 at most | 0.1; 2 | 0.1; 4 | 0.1; 8 | 0.25; 16 | 0.5; 50 | 0.5; 50 |
| The nodes' CPU, %: collecting garbage |  | 1 | 1 | 1 | 1 | 1 |
| The nodes' CPU, %: sending and receiving |  | 10 | 11 | 10 | 8 | 9 |
| The nodes' CPU, %: flushing and merging |  | 14 | 12 | 11 | 11 | 11 |
| The nodes' CPU, %: writing the log |  | 3 | 4 | 3 | 3 | 3 |
| The nodes' CPU, %: reading the store |  | 8 | 9 | 7 | 11 | 12 |
| The nodes' CPU, %: applying |  | 12 | 16 | 14 | 10 | 12 |
| The nodes' CPU, %: turns and mail |  | 30 | 25 | 35 | 39 | 33 |
| The nodes' CPU, %: Raft |  | 14 | 15 | 14 | 11 | 11 |
| The nodes' CPU, %: the gateway |  | 1 | 2 | 2 | 2 | 2 |
| The nodes' CPU, %: scheduling, and the rest |  | 7 | 6 | 3 | 5 | 5 |

| Phase | Limit | Half; 90%; the last | Why the last was last |
| --- | --- | --- | --- |
| A load stores its part, s | 55 to 70 | 271; 290; 292 | A slower machine, with 23% stolen. There is hardly a tail. |
| A load's longest wait at the loss, at 500,000, s | 0.25 | 2.0 and 2.6, on two loads | A fault. They are the worst of the ten seconds that end just after the cut. |
| At 1,000,000 | 0.25 | 6.3; 7.7; 8.6 | Waiting for others: it was 42% idle. |
| A node catches up, at 500,000, s | 11 | 51; 64; 85 | A slower machine, with 31% stolen. |
| At 1,000,000 | 22 | 112; 127; 139 | The same one, with 51%. |

1. **The collapse is gone.** With a zone down the cluster served 965,000 a second, and at half of that the p99 was 98 ms, where 1f78b599 had 304.
2. **The long waits are not gone, and they are in the client.** At 1,000,000 one load's longest read took 0.9 s, and its longest send 90 s.
   At 500,000 all of them came from one host, from which 24% was stolen. It was given eleven shards just before the zone's return, and then fed the returning nodes at 40 MB/s.
   For 30 s it refused about a sixth of its sends. Its clients' batches fell from 2,700 a second to 131, and sends waited 25 s, of which 0.2 were in the host. Then the balancer left it one shard.
3. **Otherwise a send waits for its commit.** At half of the target the steps of proposal and replication take 12 of its 19 ms, and a sync takes one.
