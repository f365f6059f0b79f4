# A copy that had outrun its original went on among the originals

`running_copy_outruns_its_original`. Its first case is fixed as of cluster version 6. Logs that overlap are [compared by their sums](#the-logs-sums) as of version 11. So are those that do not, [by a snapshot's lineage](#a-snapshots-lineage). It is what was left of [`running_copy_diverges`](../recovery/bug-running-copy-diverges.md).

## How it showed

Three machines are copied with their memory, and the copies run elsewhere at the same addresses. The third copy makes more syncs than its original, and the other two fewer than theirs,
as when the third original has long been down. That copy is then put in its original's place. All three went on, with different rows under the same terms.
It made no difference whether the copy was restarted among the originals: that check compares the same numbers.

## Cause

A copy with its memory goes on in its original's boot. Both use the same sync numbers, so each owns to all that was heard of the other.

## Fix

A disk *stamps* its first sync after a start, and then one every 30 s: that sync also saves its own number and the time in nanoseconds (`internal/disk/stamps.go`). Times are only compared for equality.
Each Raft message carries the sender's latest stamp, and the latest that it has of the receiver. Those of peers are saved with the next sync.

A disk *disowns* a stamp if it has used that number, remembers so far back, and has no such stamp. It then refuses the message and says why, and both nodes log an error (`internal/replication/stamps.go`).
One side's evidence is enough, and no log is needed. A disk that is thus apart from a majority of the members is set aside. With fewer, both keep their disks, and do not work together.
A node takes a peer's new stamp only once that peer has accepted a message of its process, or the first contact could wipe out the evidence. `keelhaul vouch` on both nodes overrules a refusal.

**Why no sound disk is refused by another.** A stamp is saved by the sync that it names, and leaves the node after that. A disk that may have lost syncs begins a new boot, and so has not used their numbers.
A disowned stamp thus shows that two lives of one disk made the same sync. Unlike the chained hash, nothing has to be kept up: a program that makes no stamps leaves none to disown.

The stamps do not say which life is the true one. If most members are such copies, the one original among them is set aside, with its data kept, as their marks could do before.

## Tests

`TestBugRunningCopyOutrunsItsOriginal` is the first case, unchanged, and `...OnWholeNodes` has whole nodes that never reboot. In `TestCopyThatOutranItsOriginalIsRefused` the copy has later terms and a longer, truncated log,
which the chained hash could not see through. One original refuses it, and two convict it. `internal/disk/stamps_test.go` has lost, forgotten and held-back stamps. `make sabotage` breaks the refusal, and the exception for lost syncs.

To look for false refusals, a build was made to record every one. **It recorded none** in these runs:

| Run | Result |
| --- | --- |
| Simulator, seeds 1 to 72, 94, 4081, and 1,000,001 to 1,000,100, whose disks lose their last writes | All 174 passed. Their upgrades change the program, not the cluster's version. |
| The recorder with `-disks -faults upgrade:1`, from `9946fe3` (seed 601, three nodes) and `4401034` (seed 602, five) | 72 faults, 54,564 messages, no violation. |
| The same with a stamp every 100 ms, and then `tempest`, `power-all` and `rewind`, and on five nodes `old-most` (seeds 603 and 604) | Stamps were exchanged, and in both runs a disk was told of one that it had lost. Both had a `crash`, and 603 did not become `whole`: see below. |

In both, the node that `rewind` had restored stopped after its next power cut. `rewind` copied the folder without syncing it, so under `-disks` the cut emptied its tables.
Seed 603 gave the same two violations on `9946fe3` itself, where the node's log names a table of size 0.
The same commands empty a synced file on ext4 with no node running. The recorder now syncs the copy as it puts that in place, and both seeds pass: see [below](#attacked).
A node syncs only what it writes, and the log that it replays. So a folder that an operator copies must be synced too.

## Cost

- Cluster version 6, from which there is no way back. `--cluster-version 5` holds it off.
- Up to 42 bytes on each Raft message. Sending and checking one took 107 to 117 ns more, and a sync 63 to 65 ns, in a loop on one core, three times. Throughput was not measured.
- A process that began a new boot also copies the list of its boots for each message that it checks: one allocation, of up to 1 KiB. On a busy machine that check took 0.2 µs after one reboot, and 3 µs after 70.
- No further syncs. Up to 65,536 rows on each disk: 1.9 MB before compression, 1 MiB of memory, and 10 to 13 ms at a start.
- A copy that too few members can tell from its original stays up, and refused by those that can, until an operator stops it. Only the log says why.

## The logs' sums

Stamps left three cases, listed [below](#what-stamps-left), in which two running replicas had committed different entries at the same places and went on together. The evidence lay on their two disks.

**The periodic comparison of rows cannot close them.** It comes after the two have committed together, so after wrong answers, and covers 4 MB at a time. Stamps cannot either, as shown below.

So Raft's own check of an append is made exact (`internal/replication/logsum.go`). A log has a *sum* at each entry: a hash of that entry and the sum before. An append names it beside the index and the term, and so does the acknowledgement.
A follower takes no append, and a leader counts no acknowledgement, with another sum. A forked pair can thus not commit even a new leader's first entry, and nobody hosts. What follows is the old rule for forked logs:
a leader that has committed in its term has a majority, and overrules the other, whose disk is set aside. One against one, both keep their disks. A replica does not follow or elect such a peer for 10 s, or a copy that leads would keep out two originals.

The [earlier chained hash](../recovery/bug-running-copy-diverges.md) was dropped for three reasons, and each is met:

| Then | Now |
| --- | --- |
| It kept 64 values. | One for each entry of the log, 8 bytes in memory, worked out as the log is opened. Only the applied and the truncated mark save one. |
| It compared after applying, so an original took the copy's rows first. | It compares before appending. |
| A release that did not hash had sound disks set aside. | Version 11 is reached by a stop of all nodes. The sum is zero until the first command that the new release proposed, which all replicas see. |

The three tests pass unchanged, and `TestForkedLogsWaitForAMajority` has logs that end alike, or differ by 100 entries either way. It costs one xxhash of each entry on each replica, 3 bytes an entry and 13 an append.
We had meant to add no more checks for copied machines. This one is worth the exception: it guesses nothing, and neither of the others can close these cases.

## A snapshot's lineage

One case remained. The copy had truncated its log beyond the original's last entry, so the original looked like a replica that needs a snapshot, and took the copy's.
We had thought that to compare, the copy would need its sum at every entry ever written. That was the wrong guess. A *sound* receiver cannot stand just anywhere: it has at least what every replica is known to have had, the *floor*.
So it is enough to keep the sums from the floor on, and to turn the burden round: a receiver that cannot find its committed entry among the snapshot's ancestors keeps its rows.

A replica that truncates beyond the floor now writes those entries' terms and sums as rows, its *lineage*, and deletes them when the floor has passed (`internal/replication/lineage.go`).
A snapshot begins with these rows, so the receiver both checks and inherits them, and the protocol has no new step.

| The receiver finds | The sender has committed in its term | It has not |
| --- | --- | --- |
| Its committed entry, or a later one, with the same sum | It takes the snapshot. | The same. |
| Another sum under the same term, or another term at a committed entry | Its disk is set aside, as by log. | It keeps its rows and shuns the sender, as by log. |
| Nothing: it lacks what all were known to have | It takes the snapshot. | It keeps its rows. |

An operator's vouch overrules all three, as before. Our first attempt did not allow that, and `TestOnlyPeerRefusesACopyThatOutranItsOriginal` then had no way out for two nodes.

| Option | Why not |
| --- | --- |
| A sum for each term, or a random id for each lead | A copy with its memory forks in the middle of a term, and the original's log can end before that term does. |
| A sum every so many entries | The same, between two of them. No summary helps: if a sender could check a prefix of any length, one could read its whole log back from it, an entry at a time. |
| Only the first 65,536 entries after the floor | Of five replicas, one may be long dead while another lags from much later. That one could prove nothing, and a sound majority would wait. |
| Take snapshots only from a leader that has committed | Two sound replicas of three would wait for ever if one needed a snapshot. |

It costs nothing while no replica lags beyond the log. While one does, it costs 8 bytes an entry on each of the others, and as much in each snapshot, until that replica is back or replaced.
The open test passes as `TestOriginalRefusesTheSnapshotOfACopy`. `lineage_test.go` also has either log or both truncated, and a sound sender that has its lineage only from another snapshot.

## What is left

- The only original in reach has been away since before the snapshots. No fix is possible.

## What stamps left

- No stamp from after the snapshots is in reach. The cluster has not reached version 6, or neither side made one in the 30 s that follow, or both have made 65,536 since, which takes three weeks at least.
  `TestBugRunningCopyOutrunsItsOriginalUnstamped` stands for these. A stamp on every sync, kept for ever, was [tried, and not kept](#tried-a-stamp-on-every-sync-kept-for-ever).
- The only original in reach has been away since before the snapshots (`TestBugRunningCopyMeetsAnOriginalThatWasAway`). It and the copy have just what they would have if the copies were the cluster. **No fix is possible.**
- Two followers may exchange no stamp after the snapshots, and then only the leader can tell the copy. Once that stops, the other original goes on with it (`TestBugRunningCopyIsKnownOnlyToTheLeader`). A test met this by chance, in one run of 200.
  To have followers learn each other's stamps [only narrows it](#tried-followers-learn-each-others-stamps): there may be none to learn (`TestBugRunningCopyNeverMetTheFollower`).
- By reading: an original that was vouched for since it started refuses nobody, and gossip is not checked.
- A copy whose marks are ahead of the originals [still convicts them](bug-copy-at-the-same-address.md), since that check comes first. It must: a machine that was reverted hears the same.

Before the sums, each of the four tests failed 40 times of 40.

## Tried: a stamp on every sync, kept for ever

This was built by setting `stampEvery` to 0 and lifting `stampsKept`. Each figure is from one run, on files in memory and a busy machine.

| | As it is | With every sync stamped |
| --- | --- | --- |
| A disk tells another life's stamp within 30 s of the snapshot | no | **yes** |
| It does so 70,000 stamps later | no | **yes** |
| `TestBugRunningCopyOutrunsItsOriginalUnstamped`, whose disks may not stamp, as before version 6 | fails | fails |
| `TestBugRunningCopyMeetsAnOriginalThatWasAway` | fails | fails |
| `TestBugRevertedAfterItWasHeard`, where the node makes up its syncs | passes | **fails** |
| A sync | 35 µs | 31 µs, which is noise |
| After a million syncs in half a minute: memory for stamps | 32 bytes | 18 MB |
| The disk's tables | 6 kB | 18 MB |
| Loading the stamps at a start | 0.1 ms | 0.31 s |

The first two rows are from two disks, and not from whole nodes. So it closes those two windows, and neither open test. **It was not kept, since it is worse than the bug.** Nothing bounds it: at 1,000 syncs a second,
those figures come to 1.5 GB of memory, as much disk, and 27 s more at each start, for every day that a node has run. Every busy node would die of that. And it breaks a fault test, as [a stamp every 20 ms did](#attacked),
where a witness went on refusing a reverted node after its reboot. To search the stamps on the disk would spare the memory and the start, but not the disk or that test. That was not built.

## Tried: followers learn each other's stamps

Four ways were built, as prototypes with no regard for earlier versions. **None was kept.** Three only narrow the case, and the fourth stops an ordinary failover.

1. *Greet.* The replicas of a shard send each other an empty message every second. This needs no new field.
2. *Relay.* Heartbeats and appends carry the leader's latest stamp of every other node. A follower saves those apart from the ones that it heard itself, so that a leader which has accepted a copy cannot wipe out its evidence.
3. *History.* As 2, and a leader also gives its followers all its own stamps. Votes name the sender's latest stamp of each third node, and are refused if that node's history lacks it.
4. *Doubt.* A request for a vote names those stamps, and is refused if the voter's are not the same.

Each story ran 40 times on three nodes of `test/rig`. In all of them the leader has stopped, and the table counts the runs in which the other two did **wrong**.

| Story | As it is | Greet | Relay | History | Doubt |
| --- | --- | --- | --- | --- | --- |
| The followers could talk, but had no cause to | 40 | 0 | 0 | 0 | 0 |
| Their link was cut (`...IsKnownOnlyToTheLeader`) | 40 | 40 | 0 | 0 | 0 |
| Since the snapshots one ran only among the originals, and the other only among the copies (`...NeverMetTheFollower`) | 40 | 40 | 40 | 0 | 0 |
| The same, but the copy led the copies, and has the later stamp of the third node | not run | not run | not run | 34 | not run |
| No copy at all: a follower is down for 40 s, and returns as the leader dies. They must elect another | 0 | 0 | 0 | 0 | **40** |

In the third and fourth stories the original leader does refuse the copy, if it runs (40 of 40). With each of the first three ways, the other tests of `internal/replication` passed once. None was run in the simulator, on real processes or in a mixed cluster.

**Why no rule on the latest stamps can close it.** Let a be the leader that has stopped, b an original, and c the copy, and let neither b nor c have run beside the other since the snapshots. Then each has only stamps of the other from before, which are true.
What differs is that b has a stamp of a, and c has one of a's copy, say with a higher number. Now take a cluster with no copy, in which b went down after a's first stamp, and c heard the second.
There b and c hold the very same stamps, and must elect a leader, since they are a sound majority. So a rule either lets the copy in, or stops that failover, as *Doubt* does.

Only a's whole history tells the two apart. The fourth story shows that it is not enough for a leader to give it: every node would have to, to all its peers, at up to 1 MiB a peer on each disk. That is a new protocol and format, and was not built.
It would still leave the first two cases of [what stamps left](#what-stamps-left).

*Greet* and *Relay* would help where all the originals ran on after the snapshots. But the first adds traffic between all followers, and the second a field to every heartbeat and a new kind of row.
Every cluster would bear that, and the advice would stay the same: never move a running copy among the originals.

## Attacked

By someone who did not write it. No sound disk was refused, and the fix was not changed. In the first three rows a build stamped every 20 ms, kept 1,024 stamps, and recorded every one that it disowned.

| Attack | Result |
| --- | --- |
| The recorder with `-disks`: seeds 603 (from `9946fe3`) and 604 (from `4401034`) again, and 611 with `-clocks`, `old`, `old-most`, `old-all`, `rewind`, `rewind-cold` and a backup. Seed 612 under the race detector. | 255 faults and 315,626 messages. None disowned, no race, and no violation. |
| Simulator, seeds 1,000,101 to 1,000,160 | All passed, and none disowned. |
| The 226 tests of `test/memcluster` and `internal/replication` | Nine disowned a stamp, and in each a number is truly used twice. With so many stamps `TestBugRevertedAfterItWasHeard` fails, since the witness goes on refusing the reverted node after its reboot. |
| `TestDiskNeverDisownsWhatItHasSaid`: stops, kills and cuts between a stamp and its sync, a full disk, and old copies, through 85 boots | Passed, as did 12 other seeds. It fails without any of the three conditions in `used`, or if a stamp leaves before its sync. |
| 140,000 real stamps in 48 days of virtual time, with four starts and a clock that steps by centuries | None disowned, forgotten or not. The list stays at 65,536. |
| 20,000 messages with hostile stamps and refusals, from one member and from five nodes that are none, five times | The other two kept their disks, and served. The member that lied about its stamps was set aside. |
| Take-back, vouch, recovery, the hypervisor's counter, rollback, 300 nodes (read) | A disk that may have lost syncs begins a boot, or has a new identity. An earlier program adds no stamps and removes none. A peer costs one row, written once in 30 s with a sync that is made anyway. |
