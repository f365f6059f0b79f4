# An old copy of a disk voted while its one witness was cut off

`snapshot_during_a_cut`. This file has the design for `last_sync_is_told_to_nobody` and `witness_forgets_in_a_power_cut` too.

## How it showed

Five nodes. A shard's host and one follower were cut off, and acknowledged ten turns before their lease ended. The host then
booted on the larger side from a snapshot of its disk. It elected the replica that had missed the turns, and they were lost.

## The cause

A disk was trusted when half of the roster remembered no higher sync number. But numbers are sent late, saved late, and
were believed of peers that never saw the turn. They can convict a disk, and never prove it current.

## The fix

The witnesses still convict. Only a page that agrees counts as proof.
Without proof the disk begins a new *boot*: the high bits of its sync number go up (`internal/disk/boot.go`).
Each replica saves, beside its vote, the boot in which it was last sure. So one write makes all unsure, the directory's too, and no restart undoes it.

An unsure replica ignores Raft, and asks the other voters for their term and last entry (`internal/replication/recall.go`).
This is the recovery protocol of Viewstamped Replication. It takes the highest term with its vote spent, and never
again votes for a log behind the longest, or stands with one.

| Hole in the plain protocol | Closed by |
| --- | --- |
| After a loss of all power nobody is sure. | Unsure peers may answer, if all voters do. |
| Of five replicas, two that went back clear each other. | Short of all, it takes a majority that is sure, with its leader. |
| The answer names an entry that a crash then takes back, and nobody can be elected. | An answer waits for a sync. |
| The longest log is a learner's, with the same result. | A replica that could not be elected answers only for what it knows to be committed. |
| The copy names voters that have since been replaced. | Answers carry descriptors, and the newest counts. A replica that was dropped gives none. |
| The copy lacks a shard that was split off or moved here, and gets it anew. | A replica starts unsure if its split is no later than the recalled log, or if it comes by a snapshot before the node holds all that the table gives it. |

`/readyz` names the nodes that are awaited, and `keelhaul vouch` ends the wait.

## Tests

`TestBugSnapshotDuringACut`, `recall_test.go` and `old_disks_test.go`. `make sabotage` breaks each rule. The simulator's
seeds from 1,000,000 on have disks that lose their last writes, in a power cut or during a cut (`test/sim/rollbacks.go`).

## The cost

- **Availability.** After a reboot, a shard of three waits while another replica is down. If that one's disk is lost, or is convicted as an old copy,
  it waits for an operator; so after a loss of all power, each lost disk means a `vouch` for the nodes that shared a shard with it.
  Before, five nodes came through that by themselves. In the simulator it happens in about one run in twelve. A node without a page pays this at every restart.
- **Time.** A tick, a round trip and a sync for each reboot. From the start of all processes without their pages until 32 actors had answered, the median of five runs
  on a busy machine rose from 0.34 s (0.24-0.40) to 0.54 s (0.47-0.57) on three nodes, and from 0.46 s (0.44-1.19) to 0.53 s (0.51-0.66) on seven.
  With all later fixes, on three cores, it was 0.34 s (0.25-0.45) and 0.40 s (0.36-0.45). One node that rebooted by itself was ready in 0.34 s (0.21-0.65) and 0.59 s (0.26-0.63).
- **Bytes.** Up to 14 more on each Raft message, for a longer sync number and the receiver's, and about 25 on each replica's row. Throughput was not measured.
- **Formats.** New fields in the hard state and in messages, and two new rows of the disk's own. Older folders read as boot zero, in which all are sure.

## What was not done

A disk that is known to be gone could be excused, since waiting brings no turn back. That would spare the operator, but a shard that had lost
two disks of three would then go on in silence without their turns.

## What is left

- If every disk that had a turn goes back and reboots, and no mark convicts any, nothing is left to tell. That is [an open bug](bug-every-disk-goes-back.md).
- [A machine reverted with its memory](bug-running-node-is-never-checked.md) and [a copy from a cluster of one](../recovery/bug-copy-from-one-node.md)
  each have a case with no evidence in reach.

**Attacked.** Some 7,000 random runs of the replication layer moved, swapped, split and copied shards under cuts, slow disks and slow appliers, and then cut all power.
Where every disk came back, every group went on within 15 s. Where one came back old, no write was lost; without the recall, one run in 25 lost one.
Whole nodes came through 240 runs of such power cuts, and of kills, during joins and drains. In 295 more a disk lost a turn that was acknowledged behind a cut, and no read missed it.
Stories written for the narrow windows found three bugs, now fixed: [`old_disk_during_a_change`](bug-old-disk-during-a-change.md), [`lost_vote_counts`](bug-lost-vote-counts.md)
and [`copy_from_one_node_keeps_its_fork`](../recovery/bug-copy-from-one-node-keeps-its-fork.md). Run 34 of `make promises` found [`true_disk_is_taken_for_old`](bug-true-disk-is-taken-for-old.md).
Run 33 met the cost above: all lose power, one disk is convicted, and the others wait for `vouch`. To let the convicted disk answer their recall was considered.
Of two old copies, the newer would then convict the older and pass, beside a replica that lags. So the wait stays, and the run now has an operator.
