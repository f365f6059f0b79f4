# A watch that asks late has the host look back

**The problem.** A watch without a position asks where its actor is. A late answer skips turns, so the question could be neither queued nor repeated. A TypeScript process that was short of CPU therefore opened thousands of connections at once, took its own lateness for silence, and failed.

**The design.** A question that leaves over 250 ms after the call says how late it is. The host searches the history for the last turn that began by then. It uses its own clock only, so it refuses if it has had the shard for less than that. A prompt question costs what it did, and works on an earlier release. A late one counts only if the answer says that the node has looked back.

The feed's marks would not do: they number a shard's turns, and only of fed types. A list of recent turns in memory would cost every turn something. The history has the times already.

**Measured.** 2,000 watches on three real nodes, and a turn for each after 10 s. The client shared one core with busy loops, on a machine whose load varied. Each figure is a run's watches that failed. In none did a watch miss its turn without an error.

| Client | A fifth of a core | A seventh of a core |
| --- | --- | --- |
| As released | 1,170 and 274 | 360 |
| Looks back, and asks every node again | not run | 357 and 233 |
| No spare questions in a crowd, and asks again one node at a time | 0 and 0 | 15, 0, 132, 294 |
| **That, and first questions beyond 256 at a node wait their turn** | not run | 348, 0, 0, 0, 8 |

We expected looking back to be enough. It was not: the repeats tripled the work of a process that had no CPU for it, and watches ran into their time-out of 30 s. The last row spares it the 2,000 connections that it could not serve. It can still run into that time-out, once on nodes that said they had too many watchers.

**Limits.** Go and Python say when a question is late, but do not ask again. A question can still be delayed between the client's clock and the host, by at most an attempt's time-out, and turns of that time are not shown. A step of the host's wall clock moves a late start by as much. To be exact, watch after a read.
