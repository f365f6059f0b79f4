# One token could fill the disks, and the nodes exited

`one_token_fills_the_disk`

**How it showed.** A token that may only send to shipments stored a large manifest in one new shipment after another. Nothing refused it, and the node stopped when its disk was full.

**Cause.** Nothing looked at free space before it took a turn.

**Fix.** Each node measures its disk four times a second, and gossips one of four levels. A host [holds turns back](../../../docs/operating.md#when-disks-are-nearly-full) by the level
that a majority of the shard's live replicas have. It judges a turn after its handler has run, since only the output says whether it grows or deletes, and after the
look for its id, so a repeat still gets its answer. A client gets 429, which the router turns into 503 if an earlier try of the same request may have been applied.

A majority decides, and not the fullest disk. Otherwise a log file that fills one machine would stop every shard that has a replica there.
So a disk that fills well before the others still takes its node out, and the shard goes on without it.

**Tests.** `TestBugOneTokenFillsTheDisk`, `TestAShardHoldsTurnsBackWhileMostOfItsDisksAreNearlyFull` and `TestRoomIsJudgedByBytes`.

**On real nodes** (one run): three with disks of 900 MiB, and 32 senders of 256 KiB. They stopped taking those with 164 to 185 MiB free, and sends of 1.5 KB with 80 to 85.
No node exited, one that was killed started again, and sends resumed when the disks were enlarged. Of 4,799 actors that were read, none had a turn that was refused or lacked one that was acknowledged.

**Cost.** Cluster version 4, for a field in the gossip; until the cluster has reached it nothing is held back. The reserve, 512 MiB to 4 GiB, is no longer there for
large turns. A handler runs again at each try of a turn that is held. A question whose answer is held may time out, as it may in a split.

**What is left.** [Whoever fills the disks still stops the others' sends](../mail/bug-one-sender-uses-up-the-room.md). A compaction that is larger than the reserve can still
fill a disk, as [the snapshot for a voter that has fallen behind](bug-snapshot-fills-a-disk.md) could. On a disk of 96 MiB, whose reserve is
only 24, the runaway came within 1 MiB of the end in one run of 30.

**Attacked** by someone else. Two things broke, and are fixed.

- A replica that was rebuilt onto a nearly full disk filled it to the last byte, at which a node exits. The copy for a new replica now stops when three quarters of the reserve are gone,
  and is tried again after 30 s (`TestBugMoveFillsADisk`). [The planner now looks for another node](bug-rebuild-waits-at-a-full-disk.md). If there is none the move waits,
  and each try may hold back that disk's other shards for a moment.
- The reserve may be a quarter of a disk, but `doctor` and the alert spoke only below a tenth. With 3 GiB free of 16 and a reserve of 4, large sends were refused and `doctor` found nothing.
  It now says what is free and what is needed (`disk_reserve`), as do the log and `keelhaul_disk_needed_bytes`. `TestEachAilmentHasItsFindingAndNoOther` has that case.

These were only read, and we found no fault. A 429 speaks of one try, comes after the look for the id, and becomes 503 after a try in doubt. Held mail keeps its number, so none overtakes it.
A dead peer counts for nothing, so one full replica of three holds a shard while another is down, which is right. A failing `statfs` keeps the last level. Only a change of level is gossiped; we did not run 300 nodes.
A clean-up that fans out by mail, or a pipeline of mail over 4 KiB, is held like any growth, and needs an operator to make room. Nodes that share a file system share one reserve, which may be too small for them.
