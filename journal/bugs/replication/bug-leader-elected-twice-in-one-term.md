# One node was elected twice in one term, and two logs forked

`leader_elected_twice_in_one_term`.

**Who found it.** One of our testers, by reading `advance` against etcd raft's own code.

**How it showed.** Three nodes, a pause, one slow disk and some kills. A node won term 4, was killed, and won term 4 again with a
shorter log. Two replicas then held different entries under one term and index, which Raft takes for the same. When the shard was
handed to the one with the dead branch, 30 of 31 acknowledged fees were gone.

**The cause.** With asynchronous writes, etcd raft holds back a candidate's vote for itself until the new term is synced, but lets its
requests for the others' votes leave at once. Two of three, or three of five, are a majority without the candidate. So it could lead
a term that its disk had never heard of. No finished sync was lost, so no check of the disk could notice.

**The fix.** The requests ride on the write of the new term, and leave after its sync (`advance` in `internal/replication/group.go`). Every
election passes there: a campaign or a hand-over, of a shard or of the directory. The time for the ballot stands still meanwhile, and grows with that sync. Without the
latter, a failover on five disks with syncs of 1.8 s took three elections and 16 s.

The other way is to ask at once, and count no votes until the candidate's own is in. That costs nothing, and is not enough. The
request would describe a log that a kill can still shorten, and a late answer to it would count in the next life's election for the same term.

**Test.** `TestBugLeaderElectedTwiceInOneTerm`, for three and five replicas, campaigns and hand-overs, a shard and the directory.
`make sabotage` has it as "sync before asking for votes". `TestElectionEndsThoughEverySyncIsSlow` guards the ballot's time.

**Cost.** One more sync in a row for each failover and hand-over: three where there were two. No format changes. These are from the leader's death until
its successor may propose, on three replicas under virtual time, where every sync takes as long:

| A sync takes | Before | After |
| --- | --- | --- |
| 1 ms | 94 ms | 95 ms |
| 10 ms | 112 ms | 122 ms |
| 100 ms | 0.29 s | 0.49 s |
| 400 ms | 0.9 s | 1.4 s |
| 1.8 s | 5.5 s | 5.6 s |

Those groups were idle. Under load each sync also waits for the one under way, and five replicas on slow disks [took far longer](bug-five-slow-disks-outlast-a-failover.md): from 15 s to over 50 s on real processes, with syncs of 1.7 s.

The fix had one new bug, which is fixed: [a hand-over timed out while its heir was syncing](bug-hand-over-times-out-before-heir-asks.md).

## Its kin

[unsynced.go](../../../internal/replication/unsynced.go) lists all that leaves a node or is acted on before a sync, and holds that against what etcd raft asks. Each row that rests on an order has a test,
which cuts the power at that moment, and most have a safeguard in `make sabotage`. [One more row was wrong](../recovery/bug-survey-counts-unsynced-entries.md).

One message does carry a term that may not be synced: the answer to a heartbeat, which gives a leader its own term back. To hold it would stop reads beside a stalled disk, and make nothing safer.

## Why the simulator missed it

Its syncs took 30 ms at most, and it judged only what clients saw. The seeds from 4,000,000 on have syncs of up to 3 s, kill nodes just after a message of any kind, and
[check Raft's own invariants](../../../test/chaos/README.md#the-hostile-workload). With the fix taken out, **the second seed finds it**: a replica comes back in an earlier term than it had spoken in. So did 57 of the first 100.
In one of those a term was won twice, and in none did a client see anything. The seeds were written after the bug was known, but favour no kind of message or order of faults.
The first seed also finds a vote that is not saved, and a vote or an acknowledgement that is sent too soon.

With the fix, seeds 4,000,001 to 4,005,000 keep every invariant: the first 750 just after it, and the rest at `62b5192`.

## What is left

A node has the bug until it is upgraded, and a fork from before then stays until the replicas' rows are compared. [The runbook](../../../docs/recovery.md#when-replicas-have-diverged) says how soon that is, and what to do.
`TestAuditFindsALogThatHasForked` shows it.
