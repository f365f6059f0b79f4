# The simulator's slow disks get their rounds back

The seeds with a lasting slow disk (`test/sim/lasting.go`) were loosened after they had failed. Someone who had not written them then judged each change, with the 25 such seeds from 9,000,001 to 9,000,080.
A *slow* disk takes 50 to 200 ms for a sync, and one that *lags* 0.2 to 1.5 s.

| What was loosened | Verdict | Now |
| --- | --- | --- |
| The write-ahead log had segments of the usual size. | The test was wrong for a disk that lags. No node has segments of 16 or 64 KiB. Each costs syncs of its own. Five of six seeds fail with them and pass without; we did not trace each of those failures. For a slow disk it was needless. | Put back since: see the end. |
| The same line gave Raft's logs their usual size. | Too wide. It spared slow disks most of their snapshots, [where there were bugs](../bugs/replication/bug-slow-disk-gets-its-snapshot-again.md). | Put back. |
| No round had an empty disk. | The limit was wrong, and the round was not. A start takes about 40 syncs, which cannot fit into 15 s at half a second each. | Put back, with the slack below. |
| A node that lags was never restarted, and was mended after a drain. | Likewise: the starts that missed the 45 s took 48 to 63 s, and ended. | Put back, with the slack below. |
| Actors were excused while another node was down. | Needless in all these seeds. | The excuse is gone. |

**The slack.** The time in which the cluster must be whole grows by a counted number of the slow disk's syncs: 10, and if that node is the round's victim, 45 for its start and 2 for each replica.
Work that is begun again and again still fails a run. Actors get none of it, and must resume within 15 s.

With that, 24 of the 25 seeds pass. The other shows [a bug that is open](../bugs/replication/bug-slow-catch-up-outlasts-a-failover.md).

**The first verdict was wrong.** Traced at last, the failures with small segments had [one cause in the store](../bugs/replication/bug-small-tables-are-synced-in-turn.md), which is fixed. A node that lags has small segments again.
Seed 9,000,004 then still failed in about half of its courses, and left CI for a while. That had [a second cause in the store](../bugs/replication/bug-flush-syncs-the-log-for-each-table.md), which is fixed too, and the seed is back.

**The slack stays.** We tried without it, with both fixes, on two courses each of seeds 9,000,001, 04 and 79. All six failed: after an empty disk the cluster took 32 to 43 s to be whole, of 15.
Most of that is the start, whose 37 syncs follow each other, and over half of them are Pebble's as it makes a new store. So we also made a start cost nothing at all, which no fix could beat. Two of the six still failed, with 15.1 and 16.9 s.
The promise of 15 s is for actors, and they get no slack.
