# 450. Quick failovers, chains and kept logs, tried on real nodes

A reader who wrote none of the changes since `9a02c0f5` tried them, and checked the tests that they changed.
Each node was a process in a network namespace. Three cores served the nodes and one the clients, and other work shared them throughout, so waits are upper bounds and no run measures a rate.

## The runs

In a *counted* run each event has a number, and each actor counts what is out of order. Every answer is checked, and at the end every actor's events, mail and timers.
A few keys get 2 to 80% of the events. Ids are repeated inside a chain, by a second client, and long after. Some senders give up after a random time, and what they are told must be true.
*Jabs* are kills, pauses and dropped packets, one or both ways, of 0.1 to 0.8 s each.

| Commit | Nodes | What happened | Events | Longest wait of a Go send |
| --- | --- | --- | --- | --- |
| `cc87ce1a` | 6 | A zone dropped all packets, was cut from its peers, paused and killed | 579,000, with the next row | 0.4, 0.3, 0.5 and 0.4 s |
| | | A node lost 20% of its packets; jabs | | 2.2 and 2.0 s |
| `3996563b` | 3 | From `5002eb52` to a held version 12, back, and on to 13, with jabs. Python and TypeScript of both releases sent too | 255,000 | 2.0 s |
| `3996563b` | 3 | The same, with the Go client of `5002eb52` | 289,000 | 3.3 s |
| `5864aff4` | 9, then 12 | A ring whose nodes were left 1 to 2% of a core for 25 s; a dropped zone, growth, an empty disk, a drain | 351,000 | 35 s |
| `5864aff4` | 3 | Disks of 600 MiB, a node away for 50 s, a backup, an empty disk, a restore | 281,000 | under 2 s before the restore |
| `199d6bb9` | 9 | Three busy loops on each core, a dropped zone meanwhile, jabs | 128,000 | 0.9 s |
| `ac7a58da` | 3 | Proxies that buffer, cut, delay and repeat batches; 25% repeats; jabs | 102,000 | 2.0 s |
| `52c60ca6` | 3 | Those proxies through the upgrade and back | 104,000 | 1.9 s |
| `52c60ca6` | 3 | States of 8 KB on disks of 300 to 400 MiB, a node away, and more load than two nodes can take | 182,000 | 70 s |
| `572563de` | 3 | 9,000 a second; a dropped zone, another killed a second after its return, a pause, a backup in jabs | 592,000 | 0.3 s, then 3.0 s |
| `9f2a28aa` | 3 | The proxies, with 30% repeats | 143,000 | 9.2 s, in a backlog |
| `4cb952c1` | 9 | A dropped zone; then 30,000 a second, more than they can take, and another | 525,000 | 18 s |
| `a9b5ca5e` | 3 | The proxies through the upgrade and back | 120,000 | 1.6 s |

**No run had a wrong answer, and no node crashed.** The long waits are of overload, in which a few sends wait for nearly all of it: 15 s of 20 in one more run, and 19 s with `5002eb52`. With the large states, `5002eb52` also fell to about 1,500 events a second once a node was down.
Under the busy loops, 20 s brought no silence and two changes of leader, so no storm.

Python and TypeScript waited 2.0 s for a dropped zone. A TypeScript sender with 700 calls open for each actor waited up to 10 s in jabs, and 20 s in the upgrade, where that of `5002eb52` waited 36 s.

Other recorders replayed whole histories, with reads, watches, the feed, calls and erasures:

- `test/record`, seed 453, on five nodes with TLS through 31 faults, and seed 454 from `5002eb52`: no violation.
- One with a model of its program, on five nodes with 1,143 erasures: none.
- That one with power cuts, and with forced recoveries. It objected to what it predates: calls that are parked in doubt, which its operator then skipped, and 421 for a client from before a recovery.
- That one at `4cb952c1`, on seven nodes with TLS. While three were cut off for 18 s, some actors and mail waited for the heal, as [they may](../../docs/guarantees.md#5-a-minority-refuses-and-a-failed-nodes-actors-resume-within-15-s) in such a split. Nothing else.
- That one at `ca6d2825` and `a9b5ca5e`, with TLS, jabs, cuts and an empty disk: none. Workers and the tools for a bad release were not used, and the archive came later.

The simulator passed 60 new seeds, and `TestDefaultOrderHoldsThroughFailoversAndLateCopies` 60 more, twice.

**What these runs missed.** Those before `52c60ca6` had the repeat that [named its own id](371-overlapping-chains-and-answers-in-parts.md), and could reorder sends. None showed it, even behind the proxies. The simulator did.

## The fixes of wrong answers

| Case | Outcome |
| --- | --- |
| Repeating timers between `calls release` and `calls settle`, through restarts and a second restore | Those from before each release were parked, and later ones left. After the retry the bank had one key for each beat. |
| The same at a held version 12 | Nothing was parked, though the command said so. [The message is mended, and the bug is listed.](../bugs/calls/bug-late-call-before-version-13.md) |
| A second loss whose release settles the books | The first loss's late call is paid twice, unless the operator's keys go back to that. The same page has it. |
| The deleted script of `released_losses_return_with_a_lagging_replica` | It holds. |
| `mail release` with two of the sender's replicas down | It exits 3, names the shards, and releases nothing. A later release outlasts the next recovery. |
| The connector's two | Read, and their tests pass on a real broker. Nothing more was tried. |
| A member that is derived from a private field | Read only. |

**An erasure with a replica away.** The others' files still had the data after their first purge. They were restarted after half an hour, and the purge that follows a start removed it. The replica then returned without it.

**P136** had moved to a stated limit, which means that no system could do better. [Its own page](../bugs/calls/bug-made-up-key-changes-a-calls-key.md) has that proof only for old clusters. The row is broken again, by the bug above, and says that the key still differs.

**The argument for `lost_turn_takes_its_slice_back`** [holds only for some gaps](../bugs/replication/bug-bad-block-drops-its-neighbours-turns.md#what-is-left). The bug stays open.

## The changed tests

The removed lines of tests were read, and the names of removed sabotages, up to `a9b5ca5e`. Of the balancer's transcripts only samples were, since they were written anew with it. Most changes follow a renaming, or move an open bug's test unchanged. These are the others.

| Test | Verdict |
| --- | --- |
| `TestSteadyConditionsComeToRest` | **Looser.** It had lost its overloaded nodes, and with them hosting flapped for good: 133 moves in ten minutes on four nodes. `ac7a58da` mended both. It still asks only for rest after 300 s, where it allowed a shard two moves. In 156 of 1,000 draws one moves three to seven times. |
| `TestAHostOfHotShardsShedsOthers`, `TestANodeThatIsStillCatchingUpIsGivenNoMoreShards` | The first had left the default layout, and the second was deleted. Both passed as they were, and are back. |
| The balancer's probations and relapses, and seven of its sabotages | Gone with what they tested. |
| `TestOldSnapshotsKeepNoMemory` | **Looser** at the peak, by a third window, and fails at its old limit. Stricter afterwards. [390](390-copies-that-no-write-waits-for.md) says so. |
| `TestBusyLeaderIsMissedSoonerThanAQuietOne`, `TestGapIsCrossedForJustTheSlicesThatItLeftAlone` | Stricter. |
| `TestPageWhoseCursorHangsIsWrittenOnce`, `TestCopiesOfARefusalsLetterCountOnce`, `TestLateCallOfWorkFromBeforeTheReleaseWaitsForAnOperator` | As strict as the open tests that they replace. The first now has a refill, and does not count its copies of states. |
| `TestRepliesThatOnlyOmitFieldsNeedOneOutlineOnceReleasesAreGated` | It allows one request where there was none, which is the fix. |
| `TestActorThatTurnsSlowDoesNotHoldUpOthers`, `TestCloseAnswersEveryone` | Other loads under the same limits, since chains now overlap. |
| `TestMetricsOfARealNode` | **Looser.** Its 400 series now leave out up to 11 for each handler. |
| The test of the recipes | It no longer checks the credit to `box-2`, or runs with `--feed`. That part has left the page. |
| The tests of S3 | Moved, and split between the store and the backup. Each check has its place. |
