# What is left under Zipf keys

## The problem

With 256 callers and Zipf keys we wanted eight times PostgreSQL, some 56,000 a second. A closed loop is bound by latency, so we
expected to find waiting. We found 10 of the 12 cores busy. The floor of [bench/peers](../../bench/peers/README.md), which only
appends and syncs, itself reached just 70,200 in one run.

After [09](09-past-net-http.md), a node's profile was flat:

| Share of the CPU | |
| --- | --- |
| 17% | Applying entries; 10% is the search of Pebble's skip list |
| 17% | HTTP and the gateway; 7% is writing the answer |
| 16% | Flushes and compaction |
| 8% | Looking for busy actors' ids, which they have since learned to keep in memory |
| 6% each | The handler, mostly its JSON; and Go's scheduler |
| 5% | Writes to other nodes |

## The rivals

Three nodes on 12 cores, thousands a second, median and range of three or four runs of 3 s in turn. The machine drifts by more than most
of these differences, so compare only within a row. The first four are in commit `859faf5`, behind `KEELHAUL_TRY`.

| | Without | With | |
| --- | --- | --- | --- |
| Huge pages for half the heap (`huge`) | 49.2 (28.5-54.0) | 50.7 (47.9-55.0) | Uniform keys went from 70.6 to 77.3. |
| Yield before a write to a peer, so that more share it (`yield`) | 46.8 (44.6-47.6) | 46.2 (45.0-46.4) | Always yielding saved a sixth of the writes, and no time either. |
| That, and tables written 256 KiB at a time (`buf`) | 45.7 (40.1-49.3) | 43.7 (41.6-50.0) | |
| Pause 100 µs after a crowded sync (`pause`) | 50.7 (47.9-55.0) | 51.1 (44.2-52.4) | An earlier sitting showed 7%. With 300 µs, 51.0. |
| 3 shards, not 8 | 46.2 (45.0-46.4) | 49.8 (46.8-50.1) | With 6, 47.4. |
| Compiling with a profile | 52.9 (51.0-54.7) | 53.2 (47.6-54.6) | With a fresh profile, 50.8. |
| 256 KiB of zeros ahead of a new log, for writes of any size | 50.6 (39.4-54.4) | 53.7 (51.3-59.5) | Without: 64 KiB, for small writes only. |

## The choices

**The zeros stay.** A sync into a file that grows must commit the file system's journal too. We noticed because syncs at 5,000 a second
went from 0.36 ms to between 0.5 and 0.9 when write buffers were made larger, and Pebble so had no old log to reuse for longer. With 256 KiB, p99
at that rate was 2.4 to 3.5 ms; with 64 KiB, 2.7 to 5.2; with 1 MiB, 2.9 to 5.4. The price is that a new log is written twice.

**Huge pages stay the operator's** (`transparent_hugepage=always`). The gain is real, but the kernel may fill in again what Go has given back,
and a node promises to keep to its memory and to shrink when idle.

**Eight shards stay.** With three, a dead node's work would all fall on one survivor.

**Parcelwise keeps its old profile.** Neither it nor a fresh one does anything that we can measure here.

What remains is the cost of three rows on three replicas, for which [07](07-where-the-log-lives.md) has the next thing to try.
