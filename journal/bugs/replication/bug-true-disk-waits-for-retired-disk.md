# Both true disks were put back, and their shards stayed down

`true_disk_waits_for_retired_disk`. [The check of the promises](../../decisions/152-the-promises-checked-again.md) found it:
`test/record/run.sh -seed 208 -nodes 4 -hold 8 -seconds 10 -faults old-most`.

## How it showed

Of four nodes, n2 and n4 start on old copies of their disks, with no reboot. Both are found out, and set the copies aside. n2 is admitted again on an empty disk,
which retires its true one. n4 is refused, and is told to put its former disk back. Both true disks are put back. n4 then says that "after a reboot" its disk could be
an old copy, and in 6 of the 12 shards waits for the former disk of n2. The other nodes log "every shard is available", and count none as unavailable.

## Three causes, and their fixes

1. **The empty disk destroyed the true one's page** as soon as it was opened, although it was never admitted. Now a disk takes over another's page only with
   its first numbered sync as a member (`lineage.take`). A disk that is refused, or that is never trusted, leaves it alone. No rule of trust has changed:
   the page still has every sync that its disk made on this machine. It also goes on convicting that disk's old copies for longer.
2. **n2's true disk was retired on the strength of n4's old copy.** Admission asked that each shard have a majority without the former disk, and counted every node
   that was alive. Now it counts only those that vote in that shard (`checkSpare`). After a reboot there is no page, so only this spares the operator.
3. **The status counted a willing node as a vote in all its shards.** Now each node gossips the shards in which it is none: its replica is unsure, or lacks what it recalled,
   or is missing, or has had no leader for 10 s although enough voters are up. `Unavailable` needs a majority without those. A node whose whole disk waits was never willing.

## Can the last copy of a turn be lost when a true disk is set aside?

Not by the cluster's own doing. A turn on the retired disk is on one more of the shard's three. The shard goes on only with both others, so it either has the turn or waits.
The retired disk is set aside and offered to `recover`. It may be deleted only once no shard is unavailable or under-replicated and no recovery has come between,
and a node with a replica that waits is *behind*, so the false status never allowed that. What is left is an operator who vouches for an old copy.

## Tests

`internal/cluster/witness/verdicts_test.go`. Each fix has a test there that fails when that fix alone is undone.
Also `TestPageOutlastsADiskThatNeverEnrols`. `TestPageOfAnEarlierIdentityIsGone` asserted the first cause, and now has its second disk enrol.

## Cost

- A field in gossip, held back until the cluster is at version 4. Until then the status errs as before, and so does admission after a reboot. It takes 9 of the 512 bytes that a node's name and addresses share,
  and after a reboot one or two more changes of the node's profile. When 100 simulated nodes all rebooted, gossip sent 4% more in the first 30 s.
- The set has 64 bits. With more shards, one that already lacks a replica can count as unavailable because another with the same bit waits.
  With 200 shards on 7 nodes, two of them down and one waiting, it counted 63 for 56. [Version 5 mends that](bug-status-overcounts-unavailable.md), except with thousands of shards.
- A node with an empty disk is admitted only once its shards' other nodes vote. Where those need `vouch`, it waits for that too.

## What is left

Admission went by gossip alone, so a node that had failed in the last seconds still counted. [Now it must answer a call](bug-namesake-blocks-admission.md).
One that fails just after the admission, and whose machine reboots, waits for the retired disk and needs `vouch`. The status says that its shards are unavailable.
