# 171. The drills on 300 processes, at version 5

We ran the brief's three failures and four more drills once each at `9946fe3`: 300 processes on one quiet machine of 32 cores, with keys, at the drill's own 500 sends a second.
**Every promise and target was met,** and every history held.

| Drill | Longest wait of an actor | Also |
| --- | --- | --- |
| `pause` | 3.7 s | No healthy node was taken for dead. |
| `storm`, 7,000 actors | 0.3 s | The same. |
| `split`, 170 to 130 | 3.3 s, of those displaced | The smaller side stopped after 4.0 s. The larger had all served after 6.3 s, and every shard 4.0 s after the heal. 39% of the shards were stranded. |
| `split-directory` | 3.8 s, of those displaced | Those times were 4.1, 6.3 and 4.8 s. |
| `join`, `drain`, `rolling` | 82, 179 and 30 ms | No send failed. |

In both splits some shard changed its host four times. These two drills only note that figure; `split-starved` and `split-narrow` [aim at three](../bugs/cluster/bug-split-changes-host-four-times.md).

**One drill under load failed.** `split-long --nodes 32 --load 8500` gave no wrong answer in 2,078,159 events, but the last shard served **37.9 s** after the heal, where we promise 15.
The larger side's p99 was 778 ms, against a target of 50. Builds and tests began on the same cores shortly before the heal, and the load average rose to 105.
That fits the open [`overload_outlasts_heal`](../bugs/clients/bug-overload-outlasts-heal.md) and [`heal_with_backlog`](../bugs/clients/bug-heal-with-backlog.md). This run says nothing of a quiet machine.
