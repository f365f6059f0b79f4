# What the fixes cost, taken together

Each bug's entry has the cost of its own fix. This one compares the whole with `4401034`, the last commit before them.

## Speed

`make bench` on 12 cores of an otherwise idle machine, the two commits in turn, five runs each after one to warm up. Medians, with ranges.

| | `4401034` | `6f9b2a2` |
| --- | --- | --- |
| Events a second at saturation, thousands | 97.3 (96.4-102.6) | 94.5 (90.3-103.3) |
| CPU an event at saturation, µs | 108 (101-108) | 111 (102-116) |
| p99 at 20,000 a second, ms | 8.6 (8.1-9.3) | 8.6 (8.2-8.8) |

That is about 3% less at saturation, which is within what the runs vary by. This benchmark's store is nearly empty, so it does not show
[what ids that never expire cost a full one](bug-id-forgotten-after-retention.md#cost).
