# Hosting at the peak

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). **Its code did not come over.**

## The problem

On nine busy machines, one sample of a preload took half of four nodes' shards, and nodes came to host from 0 to 30 where 14 was even ([294](294-what-held-up-the-backlog.md)).
None came back while a zone was down, when the survivors most needed it. The log did not say which figure had decided.

So the causes below come from reading the rules. Their margins had been set on nodes that used less than a core. A fifth of a waiting thread, or a millisecond more for a sync, matters there. It does not where four threads run, and commits wait for rounds of 2 to 8 ms.

## What we did

| Change | What it does in `testdata/hosting/peak.txt` |
| --- | --- |
| The margins for waiting and for syncs grow with the threads that run. | 1.1 waiting threads against 0.3, or syncs of 7 ms against 2, move nothing. Both were past the old margins. |
| A busy node whose machine is not to blame sheds an eighth in a sample. Unless overloaded, it keeps three quarters, and no taker goes past a quarter more. | It loses 2 shards of 8. |
| While a replica is away, a first replica that has been well for 12 s takes back a shard in each sample, from a host that is busier. | It has all 8 after 33 s. Each relapse makes the 12 s four times as long. |
| An outage suspends a probation, and does not undo it. | The shard is back 30 s after the heal, and not 90. |
| Each move is logged with its rule, and the health of both nodes. | |

No earlier transcript changed by a line. **These are results of a model,** whose machines' figures are given and do not follow their load. We have not measured a gain in latency.

## Options that we left

- **Let the probation run during an outage.** A cut can lighten the load, so that a slow node looks well. `fault.txt` has that case. So the early return needs a host that is hard at work, and a first replica that is not slowed down more than that.
- **Move nothing unless the machine is to blame.** A slower processor shows only as more running and less idle time, just as load does.
- **Bound a zone's share.** It would keep shards on robbed machines. Not built.

## What it costs

A busy node with a somewhat slow disk, or a little stolen time, now keeps its shards. One that is slow only while it hosts may get them back during an outage, and lose them again.
A machine that has a third stolen still loses all, half at a time, so noisy machines can still end up uneven.
