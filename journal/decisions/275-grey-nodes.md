# A grey node sheds its shards in seconds

## The problem

A *grey* node is alive, on a machine that serves it badly. Every turn waits for its host, so one such node holds up its share of all sends.
[The balancer](133-the-healthiest-replica-hosts.md) took 12 s to notice one, and then moved half of its shards every 3 s. It never moved a shard a second time, so when the node that had taken them became grey in turn, sends waited for up to 226 s.

Two more faults showed once we looked. All runs here had three nodes with a core each, and the Go client.

- With fsyncs of 0.7 s, a node had too few for its disk to be judged. Its batches were large and its processors idle, so at 10,000 sends a second it was *given* three shards.
- When another node then died, 20 sends a second got through for the next 30 s.

## The choice

The old rule was slow because its evidence, such as queues and idle time, is also what load produces. So we added a quick rule on evidence that load cannot produce, and left the slow one for the rest.

| Evidence | Verdict |
| --- | --- |
| A long admission queue | Not built. A flooded shard would go round its replicas. |
| Threads that wait for a processor | Not enough. On shared cores the busiest node waits most. |
| Waiting for each moment of running | Nearly enough. But a container that is throttled for being the busiest shows it too. |
| **That, while it gets no more processor time than the median node** | Chosen, at three times the median's slowdown for 2 s. |
| **Fsyncs of 100 ms, and ten times the median's** | Chosen, for 3 s. All replicas sync the same entries. |

The directory reads those counters every second. A shard can now move again, also back to a node on probation. In case we are wrong about load, it must rest after its third such move.

The slow rule now also needs such evidence while one of a shard's replicas is away, or over a third of the nodes are overloaded. With 12 nodes squeezed onto one core it had moved 14 shards off the two busiest, for nothing.

## Measured

Twelve busy loops shared each node's core in turn, at 3,000 sends a second. This is one run, with no wrong answer.

| | The table changed after | It hosted nothing after | Longest wait |
| --- | --- | --- | --- |
| First | 1.4 s | 3.4 s | 0.3 s |
| Second, which stood in for the first | 1.4 s | 3.3 s | 1.1 s |
| Third, which also led the directory | 3.0 s | 4.4 s | 5.6 s |

A real virtual machine later lost 31% of its time to its hypervisor, and shed nothing: Linux counts that time for no thread. It now counts as waiting, by the process's part of the machine's work.
So much is for the slow rule. **That has been tested only with given figures,** since we cannot make a hypervisor steal.

On nine real machines at 150,000 events a second, a zone was cut off for 90 s. One shard moved in its first seconds, and none in the rest. Before the cut, most moves were off the two machines that had 30 to 50% stolen.
After the return, 17 shards were moved off survivors while the returned nodes were mostly idle. We suppose that those looked healthy only because they were still catching up. So a node now gets no shards for load until it hosts half of its own. That was not run again.

## One slow disk and one dead node

A follower fetched one piece of 512 KiB for each fsync. With slow ones it fell ever further behind, which harmed nobody until it was needed. It now fetches up to eight while a sync is overdue.
In virtual time, with syncs of 0.7 s and 1.5 MB/s for 20 s, it ends 1.1 s behind, and not 10.5. On real processes, one run each:

| Fsync, sends a second | One piece | Up to eight |
| --- | --- | --- |
| 0.7 s, 6,000 | Under-replicated before the kill. Then 90 to 4,600 a second. | Level before the kill. Then 1,900 to 4,800 a second, from 10 s on. |
| 0.7 s, 10,000 | Next to nothing for 30 s, with the old balancer too | Next to nothing for 12 s, and 1,000 to 4,600 a second from 18 s on |
| 1.3 s, 2,000 | Not run | 400 to 1,600 a second, from 10 s on |

So sends go on, but slowly, and two limits remain.

- The log lets only some megabytes wait for one fsync. At 10,000 a second that disk cannot keep up, and must catch up before anything commits. That is [still open](../bugs/replication/bug-slow-catch-up-outlasts-a-failover.md).
- The nodes are mostly idle afterwards. By reading, the Go client gives a node 1 s, which is less than a commit then takes, so most sends go twice and through its narrow path for retries.

## What went wrong

In the first transcript with a lost zone, the slow rule handed a shard to the grey node, whose disk was the quicker, and the quick rule took it away again every 3 s. Neither gives a grey node anything now.
