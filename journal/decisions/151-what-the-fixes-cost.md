# What the fixes cost, taken together

Each bug's entry has the cost of its own fix. This one compares the whole with `4401034`, the last commit before them.

## Speed

`make bench` on 12 cores of an otherwise idle machine, the two commits in turn, five runs each after one to warm up. Medians, with ranges.

| | `4401034` | `bcbf6e4` |
| --- | --- | --- |
| Events a second at saturation, thousands | 91.1 (89.6-99.5) | 83.2 (80.2-87.4) |
| CPU an event at saturation, µs | 114 (104-116) | 126 (120-131) |
| p99 at 20,000 a second, ms | 8.8 (8.5-9.7) | 9.7 (9.2-10.2) |

That is about 9% less at saturation, and the ranges do not overlap. The same comparison at `6f9b2a2`, which has most of the fixes for lost data, gave 3% less,
within what the runs vary by. We have not looked for which of the later fixes took the rest.
This benchmark's store is nearly empty, so it does not show
[what ids that never expire cost a full one](../bugs/erasure/bug-id-forgotten-after-retention.md#cost).

The same comparison after the fixes of cluster version 4, on a noisier machine:

| | `4401034` | `f6f7255` |
| --- | --- | --- |
| Events a second at saturation, thousands | 98.6 (73.6-106.5) | 80.4 (71.2-94.2) |
| CPU an event at saturation, µs | 106 (98-137) | 130 (111-147) |
| p99 at 20,000 a second, ms | 9.3 (8.8-14.6) | 9.0 (8.5-11.7) |

The medians are 18% apart. Each of the five pairs was slower, by 3 to 28%, but the ranges overlap, so these runs do not show whether version 4 has added to the 9%.

And after those of cluster version 5:

| | `4401034` | `8415762` |
| --- | --- | --- |
| Events a second at saturation, thousands | 103.3 (79.8-112.0) | 94.5 (78.7-97.0) |
| CPU an event at saturation, µs | 101 (94-129) | 112 (109-133) |
| p99 at 20,000 a second, ms | 8.1 (7.9-9.0) | 8.5 (7.8-8.8) |

The medians are 8% apart. Four of the five pairs were slower, by 8 to 14%, and one was 16% faster. So the whole costs about a tenth, and nothing shows that versions 4 and 5 have added to it.

## From a reboot to serving

At `9946fe3`, with real processes on four cores of a busy machine. A node is killed, loses its page as in a reboot, and is started at once; the machine's own boot comes on top. Medians of five runs, with ranges, in seconds.

| | Three nodes | Seven |
| --- | --- | --- |
| All reboot: until 32 actors have each taken a send | 0.36 (0.29-0.44) | 0.45 (0.42-0.51) |
| One reboots: until it is ready | 0.18 (0.16-0.53) | 0.49 (0.48-0.57) |

The stores were nearly empty. [Before the fix for old disks](../bugs/replication/bug-snapshot-during-a-cut.md#the-cost) the first row was 0.34 and 0.46. With a replica down, a shard [waits for it](../bugs/replication/bug-reboot-on-three-nodes.md).
