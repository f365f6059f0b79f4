# One token could fill the disks, and the nodes exited

`one_token_fills_the_disk`

**How it showed.** A token that may only send to shipments stored a large manifest in one new shipment after another. Nothing refused it, and the node stopped when its disk was full.

**Cause.** Nothing looked at free space before it took a turn.

**Fix.** Each node measures its disk four times a second, and gossips one of four levels. A host [holds turns back](../docs/nodes.md#when-disks-are-nearly-full) by the level
that a majority of the shard's live replicas have. It judges a turn after its handler has run, since only the output says whether it grows or deletes, and after the
look for its id, so a repeat still gets its answer. A client gets 429, which the router turns into 503 if an earlier try of the same request may have been applied.

A majority decides, and not the fullest disk. Otherwise a log file that fills one machine would stop every shard that has a replica there.
So a disk that fills well before the others still takes its node out, and the shard goes on without it.

**Tests.** `TestBugOneTokenFillsTheDisk`, `TestAShardHoldsTurnsBackWhileMostOfItsDisksAreNearlyFull` and `TestRoomIsJudgedByBytes`.

**On real nodes** (one run): three with disks of 900 MiB, and 32 senders of 256 KiB. They stopped taking those with 164 to 185 MiB free, and sends of 1.5 KB with 80 to 85.
No node exited, one that was killed started again, and sends resumed when the disks were enlarged. Of 4,799 actors that were read, none had a turn that was refused or lacked one that was acknowledged.

**Cost.** Cluster version 4, for a field in the gossip; until the cluster has reached it nothing is held back. The reserve, 512 MiB to 4 GiB, is no longer there for
large turns. A handler runs again at each try of a turn that is held. A question whose answer is held may time out, as it may in a split.

**What is left.** [Whoever fills the disks still stops the others' sends](bug-one-sender-uses-up-the-room.md). Only turns are held: a replica that is moved or rebuilt onto
a nearly full disk can still fill it, and so can a compaction that is larger than the reserve. We have not tested the first. On a disk of 96 MiB, whose reserve is
only 24, the runaway came within 1 MiB of the end in one run of 30.
