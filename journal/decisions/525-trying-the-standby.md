# Trying the standby on real processes

## The problem

[The standby](520-a-standby-is-a-restore-that-does-not-finish.md) had passed its author's tests and the simulator. Somebody else had yet to use it from [the manual](../../docs/standby.md), and to judge three limits that its author had named.

## Method

Two chains of clusters ran side by side for 29 minutes, one with its archive in a folder and one in SeaweedFS. Each successor became the next primary, so every check covered all that had been sent in its chain.
A cluster had three to six `parcelwise serve` processes with TLS, and 8 or 32 shards. All shared four cores with a test suite. The mends below went in during the first five minutes, but for the last, which ran only in the last three.

Clients sent about 300 messages a second to uneven keys: fees, deadlines and settlements. They recorded when each was acknowledged, and at which position. A stand-in for the payment provider kept books by idempotency key. After each promotion:

1. Before anything was sent again, each account's charges had to come to its shipments' fees.
2. Everything was sent again. Whatever was acknowledged before the stated cut had to be a duplicate, at its old position. With `--at`, nothing that was sent later could be one.
3. Calls were released, with `--yes` if keys were unknown, and all accounts settled. Fees, fired deadlines and the provider's books then had to equal the clients' record exactly.

| What was done | What happened |
| --- | --- |
| The primary killed, also amid kills and pauses of single nodes on both sides | When it came back it acknowledged nothing, and made no call. |
| The primary cut off from the bucket for 8 s, killed, and started while still cut off | It waited, and stopped for good once it could read the seal. |
| The bucket cut off from both sides, or its server frozen, also during `promote` | The primary went on. `promote` gave up with exit code 3, and succeeded when repeated. |
| `promote` killed midway, and some or all of the standby's nodes with it | The same cut each time. |
| Two standbys promoted at once | One served. The other said that it never can. |
| The primary grew from 8 shards to 32, erased an actor and was pruned, with the standby down | The standby caught up, and the erased message was not in its history. |
| A standby's nodes restarted in turn, one disk emptied, and one node down at the promotion | It was promoted as usual. |
| `--at`, with and without `--delay` | Nothing from after that time. |
| Bad times, counts and places, and commands to the wrong cluster | Errors that changed nothing. |

## Results

There were 68 promotions, 697,440 messages and 21,832 debits. No check failed: no double payment, no loss from before a stated cut, and no fee without its charge. The one second primary within the manual's steps is mended below.

| | Seen | Aim |
| --- | --- | --- |
| From the first lost acknowledgement to the last, with the primary killed or frozen | up to 0.95 s | 2 s |
| The same amid faults of single nodes, in 21 runs | up to 0.82 s, but for 1.7, 1.7, 1.9 and 3.0 s | 5 s |
| `promote`, from its start to its exit | 0.2 to 0.9 s; up to 1.7 s after the bucket's outage or with `--delay` | 10 s |
| The same with a base to load, or to load again | 1.2 to 7.7 s | |

A primary that had been cut off from its bucket for 8 s lost those 8 s, and the cut said so. The data was some tens of MiB, so the last row says little about a large cluster.

## What was mended

| Found | Options | Chosen, and why |
| --- | --- | --- |
| **A second primary, within the manual's steps.** After `archive stop`, a kill and a promotion, the old primary came back, acknowledged 860 sends and made 3 calls. | Withdraw the agreement in the bucket. Or refuse the stop without the operator's word. | `--no-standby`. The stop must also work when the bucket is gone, since it is what opens a waiting primary. A withdrawal would have needed the word for that case anyway. |
| A standby's nodes failed every probe, so Kubernetes could not roll them. | Pass `/readyz`. Add a third probe. Or pass only `?caught_up=true`. | The last. It is the probe that paces restarts, and the chart has it. Load balancers still see a standby as down. It passed 2 s after each restart. No Kubernetes was run. |
| A primary that waited for its bucket told clients that its shards had lost their replicas, and named `keelhaul recover`. | | It gives them the reason that `/readyz` gave. |
| By reading: an archive that was stopped and started again claimed the old agreement for a round, while no node looked for a seal. | | A record claims it only while the table does. |

## The archive's cost to the primary

Nine nodes of three cores, with TLS, took 100,000 events a second on a separate machine of 32 cores, at b1af1001. One zone was frozen for 22 s. Runs without and with an archive alternated.
The archive was a folder in memory, so **S3's TLS, hashing and waits are not in these figures.** Each p99 is that of the median second, and then of the worst.

| Archive | CPU an event, µs | p99 with all up, ms | With the zone down | After its return | Longest wait, s |
| --- | --- | --- | --- | --- | --- |
| None | 170 | 234, 1,368 | 58, 118 | 393, 1,081 | 2.2 |
| None | 154 | 19, 30 | 31, 53 | 311, 692 | 1.1 |
| None | 149 | 24, 39 | 34, 44 | 455, 1,073 | 2.1 |
| On | 164 | 23, 38 | 34, 70 | 42, 54 | 0.4 |
| On | 164 | 26, 44 | 42, 83 | 49, 371 | 0.9 |
| On | 149 | 24, 36 | 33, 90 | 303, 1,155 | 1.8 |

Every run sent all its events, and had no wrong answer. The archive took about 210 bytes an event, and its records were never more than 1.8 s apart.

The median CPU rose by 6%, against an aim of 5% of the rate. But the runs without an archive span 14%, so that settles nothing, and the highest rate was not measured. The machine's host took time from the first two of those runs.
The medians of the p99 are the same with all up and with the zone down. The worst second with the zone down was 70 to 90 ms, against 44 to 118. No reason is known why an archive would help the return, so take that for chance.

## `switchover` is not built

To lose nothing, a shard must commit no turn after the last cut, and only its machine can promise that. Refusing requests at the gateway would leave those that are already admitted, and the timers.
An epoch that closes the shard would do, but a backup raises epochs too, and an abort must reopen it. For clients to cross, the successor must also take the primary's id and history, where a standby is founded with its own.

## What is left

- **A primary that is frozen or running at a promotion works until it reads the seal.** Two that ran gave their last acknowledgement 0.8 and 1.0 s after `promote` had returned, and made 10 and 8 calls. Four that were thawed acknowledged nothing, but one that was thawed without its bucket took 755 sends in 10 s, and stopped when that came back.
  A node could refuse after a long pause, but a paused cluster would then need its bucket to go on, and one that is only cut off would still work. The mend is the lease. Until then the manual's first step says so.
- `doctor` on a waiting primary gives the reason only second, after "most replicas are out of reach, or wait".
- `promote`, sent by mistake to a primary that was once a standby, takes it for a repeat. It exits 0, and shows the old cut.
- `status --check` fails on a standby.
- The calls here all had names. An unnamed one rests on the operator's comparison of keys, as after any restore.
