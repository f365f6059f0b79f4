# A running copy went on among the originals with another history

`running_copy_diverges`, which is fixed, and `running_copy_outruns_its_original`, which is [fixed in part](../replication/bug-running-copy-outruns-its-original.md), and **open**.
They are the other half of [`running_copy_at_the_same_address`](../replication/bug-copy-at-the-same-address.md), where the originals stop.

## How it showed

Copies of three machines run elsewhere at the same addresses, and commit a write. Only the third has rebooted. The originals commit another write, and make more syncs than the first two copies.
The third copy is then moved among them without a restart. All three went on, with different rows under the same term and index. Should the copy lead, it would serve its own.
Only the periodic comparison of rows noticed, after 10 to 12 s in a shard of one row.

## Cause

Only a node that starts asked its peers whether they saw syncs that it never made. The copy's numbers are of a later boot, so it is behind no mark, and it is [no rival](bug-rival-life-passes-by-chance.md) within a boot.
To the originals it looked like the third machine after a reboot, and Raft takes entries of the same term and index for the same.

## Fix

A node that hears of a peer's new boot, and was not asked for its mark as that peer started, keeps the mark that the boot replaced, up to 16 for a peer.
It takes no Raft message or snapshot from the peer, but for a recall's question, until the peer has owned to each (`internal/replication/descent.go`). A sound disk does so at once.

A disk that skipped such a number keeps out of Raft, and asks every member. One that saw it start, or knew its boot already, *backs* it.

| The members say | The disk |
| --- | --- |
| One backs it, and no majority can be against it. Or it has been vouched for since it started. | goes on, and is heeded |
| A majority names numbers that it skipped. Or all have answered, and none backs it. | is set aside |
| Too little. Or its only peer names such a number, but has seen it start since. | waits, and `/readyz` names the accusers, the silent and `keelhaul vouch` |

The questions belong to cluster version 5, but do not wait for it. They are heartbeats for a shard that cannot exist, which every release of wire version 2 answers. An earlier one thus owns to everything and backs everyone.

## Tests

`TestBugRunningCopyDiverges` is the first case, unchanged, and `TestBugRunningCopyDivergesOnWholeNodes` has whole nodes. `descent_test.go` has a copy beside one original, a copy among five nodes,
and disks that must be kept: cleared while their witness was away, vouched for, or accused by one node. `make sabotage` breaks the question and the wait for its answer.

| Looking for false convictions | Result |
| --- | --- |
| Simulator, 72 ordinary seeds | All passed, and no disk was in dispute. |
| Simulator, seeds 1,000,000 to 1,000,099, whose disks lose their last writes | All passed. 45 had a dispute, and none ended in a conviction. |
| 60 clusters of two to five whole nodes, each with 40 kills, power cuts, cuts, vouches, and links that delay, lose and repeat. The test was not kept. | No dispute, no disk set aside, no acknowledged turn lost. |
| Real processes beside `8ebcda1` and `4c12670`, as asker and as asked: one reboots and is vouched for while another is down, which then returns, and the third is killed | The two served, in one run of each. |

## Attacked

By someone who did not write the fix. It had one new bug, which is fixed: [a disk that was vouched for was convicted by its only peer](bug-vouched-disk-is-convicted.md).

No way was found to bring a disk that has lost nothing into dispute, short of a running copy as its accuser. A number leaves a node only after its sync, and what a disk no longer remembers, it owns to.
By reading, a wrong guess by `lateNumbers`, and the bound of 16, can let a copy pass, or cost a disk that did lose syncs one backer. Neither makes a number skipped.

| Tried | Result |
| --- | --- |
| 70 reboots behind a cut, which is more than either side remembers. `TestSoundDiskOwnsToManyBoots` keeps 17 of them. | Both disks are kept, and each node leads. |
| 160 clusters of two to five whole nodes, each with 50 steps: kills, power cuts, five reboots in a row, cuts, links that delay by up to 2.3 s, vouches, empty disks, newcomers, and in half of them old disks. The test was not kept. | The question was put in 127. No dispute, and none was still being put 40 s after the faults. |
| 100 more, in which an old disk is vouched for behind a cut, and restarted while one peer is away | 12 had a dispute. None was of a sound disk, ended in a conviction, or outlasted the faults. |
| Five real processes on `8ebcda1`, one upgraded. It is down while two others reboot, and returns. Then it reboots while an old one is down. Then all are upgraded. | The old program answered the question. Each time two more nodes were killed, and the three served within 0.5 s. Every payment was read back. |
| The same on `4401034` | It speaks wire version 1, so the two refuse each other and no question passes. |
| The recorder from `4401034`: `-seed 415 -disks -nodes 5 -shards 20 -hold 4 -seconds 100 -faults upgrade:1,tempest,tempest,power-all,tempest,tempest` | 95 faults, 110,279 messages, no violation. 73 questions arrived, none about a skipped number. |

`recover` and a restore from a backup were tried later. A [recovery could start from the copy](bug-recovery-keeps-a-copy.md), which is fixed.

**`rig.Reboot` tells every peer that the node is starting.** That loosens no test: it keeps the question out of those that were written before it, so they run as they did. Without it three of them fail
(`TestBugRevertedAfterItWasHeard`, `TestReplicaThatWasLostFromADiskComesBackUnsure`, `TestUnsureReplicaAsksTheVotersThatItHasForgotten`), since their old disks come into dispute, which hides the recall that they are about.
If it tells only the peers that are up and in reach, all tests of `internal/replication` pass too. `rig.RebootUnseen` tells none.

## Cost

- A lock and a map read for each Raft message received, and for each replica's peers twice a second. The time was not measured.
- A node that was away while a peer rebooted drops that peer's messages for one round trip.
- A disk that really lost syncs stops voting for a round trip when the one witness of them returns. If too few members are up it waits, and an earlier vouch no longer counts if it has restarted since.
  If every other member joined after its last start, none backs it, and it is set aside and refilled. That is by reading.

## Tried, and not kept

- **Any message that names a skipped number convicts.** An original raises its mark as soon as it hears of the copy's number, by gossip too, so the copy went on 20 times of 20. And one peer could have convicted a disk that was vouched for.
- **Only a majority convicts.** The first case still failed, 10 times of 10: one original had no mark of the third machine, and counted for the copy.
- **A peer's question is forgotten at its next higher number.** Late packets of its last life then made the members that had cleared a disk turn against it.
  In 9 of 80 seeds a disk that had lost writes was set aside after it had been cleared. A question now stands for a minute at least.

## What is left

The copy passes if it owns to every number, or if nobody asks:

- Before it rebooted it made more syncs than its original was ever heard to, in the boot that they shared. That takes a copy of the memory too. As of cluster version 6, [stamps](../replication/bug-running-copy-outruns-its-original.md) find most such copies out.
- An original backs the copy if the copy's own original asked it as it started, and no higher number came over a minute later. A restart no longer has that effect, since [the kept marks are saved](bug-recovery-prefers-a-copy.md).
- Either side runs an earlier release, or an operator has vouched for the copy since it started.

The comparison of rows then sets the copy aside once it reaches a row that differs, if both originals are up.

**No complete fix is possible.** Let A be down, and B have been cut off since before the snapshots. B and the copy then have just what they would have if the copies were the cluster and B had lagged, and must elect a leader.

**A chained hash was built, and not kept.** In about 40 lines, each replica chained a hash through the entries that it applied, and kept the last 64 values in its applied mark.
Each Raft message carried the latest. A replica that had another value for that index dropped the peer and told it, and one that a quorum contradicted was set aside.
The open test then passed, 10 times of 10. These variants of it ran 10 times each, for 10 s:

| The copy's log | Originals up | Without the hash | With it |
| --- | --- | --- | --- |
| as long as theirs | both | the copy goes on | it is set aside |
| as long | one | the two elect a leader | they wait |
| 10 entries longer | both | the copy goes on | it is set aside in 5 runs |
| 10 longer | one | **the original takes the copy's row** | they wait, and it keeps its own |
| 100 longer, so past the values kept | both | the copy goes on | the same |
| 100 longer | one | **the original takes the copy's row** | **the same** |

Hashing took about 4 µs for 64 KiB. But a sound replica that applied one entry without hashing it, as an earlier release would, was **set aside, 10 times of 10**.

So it finds a fork only if the replica that is ahead still has a value for the other's index. The 64 values stand for the log: a value beside each entry would reach as far as the log does, and no further.
Once all replicas have an entry it is truncated with the next 32 KiB. A copy that has written that much among its own has nothing to compare, and an original that is behind it looks like a replica that needs a snapshot.
To keep values for ever costs a row for each entry ever written. Sparse ones leave a fork after the last of them unseen.

**Why it was not finished.** It needs an entry that starts the chain once all nodes can keep it, a rule for a rollback, a check before the first append of a leader that is ahead, and tests of
snapshots, splits, remnants and `recover`, none of which the attempt had. It would not close this bug, and a slip in it sets sound disks aside in clusters that nobody ever copied. That was judged worse than what it catches. The stamps were built instead, which depend on no log.

**The way out.** Never move a running copy onto the originals' network. One that is restarted there is checked, but passes as a running one would if it has outrun its original. Make staging clusters from backups.
