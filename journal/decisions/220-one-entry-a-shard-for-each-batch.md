# One entry a shard for each batch

## The problem

Under a light load a node's pacer holds entries until its next batch leaves. Those are already proposed, so two turns of one shard that wait together pay for two entries.

## What was tried

"Cut one entry a shard when the node's batch leaves" has the session keep its entry open while the pacer would hold it. The pacer asks for it just before the batch starts.

Three alternating runs of 5 s with Zipf keys, on three nodes of three cores. Two saturated clusters shared the disk, which is why all waits are long.

| Events/s | | As it is | With the change |
| --- | --- | --- | --- |
| 800 | µs of CPU an event | 1,703, 1,439, 1,495 | 1,562, 1,563, 1,495 |
| | p50, ms | **2.9, 2.6, 2.5** | 3.4, 3.2, 3.3 |
| | p99 | 14, 7, 7 | 9, 9, 14 |
| 5,000 | µs | 434, 475, 443 | **419, 422, 413** |
| | p50 | 11.6, 7.5, 8.6 | **6.6, 7.3, 6.7** |
| | p99 | 40, 23, 53 | 43, 26, 24 |
| 20,000 | µs | 150, 145, 151 | 142, 147, 143 |
| | p50 | 58, 44, 48 | **16, 15, 9** |
| | p99 | 124, 100, 98 | 81, 90, 89 |

## The decision

**It is reverted,** since it adds 0.6 ms to the lightest load, and saves nothing there. A likely cause is that a held entry goes along with any acknowledgement or heartbeat, and an open one cannot.

The gain at 20,000 a second is large, and we had not expected it. The next thing to try is the same change for busy shards only, by their `tempo`, on a disk of its own. That was not measured, and the change was not run through the tests.
