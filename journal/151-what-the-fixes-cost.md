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
[what ids that never expire cost a full one](bug-id-forgotten-after-retention.md#cost).
