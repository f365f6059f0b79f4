# Actors wait over 15 s when one node is lost and every quorum needs a lagging disk

`lagging_disk_in_every_quorum`. **It is still open.**

**Who found it.** A test: the simulator, on seeds 9000379 and 9000387.

**How it showed.** One node's syncs take 1.1 to 1.4 s, and another node dies or loses its disk. Actors wait 19 to 28 s, and a repair misses its 57 s. Only checks of time fail.

**The cause.** Each commit then takes one or two slow syncs, and several things add to them.

- In 9000387 the slow node is first in line, wins the failover, and hands over ten seconds later. The second election, the repair's changes of membership and the new host's fence take seven seconds more.
- In 9000379 the slow node receives the repair's snapshots, and its trace shows no progress for 12 s at a stretch. That looks like [the log's brake](../../decisions/245-the-simulator-after-the-new-store.md#a-lagging-disk-stood-still-behind-the-logs-brake), which we did not confirm.
  Also, a move that was planned just before the death goes on, and drops a sound replica while it keeps the dead one. That is what puts the slow disk into that shard's every quorum.

**What was tried.** [Ballots now wait for the slow vote](bug-slow-vote-is-thrown-away.md), and [a sound leader keeps its shard](bug-hand-back-waits-for-a-slow-vote.md).
In 9000379 the longest wait of a fee fell from 53 s to 18.5. A node whose own syncs take over 100 ms now stands last, and 9000387 passes.
That took 9000176 from two waits of up to 19.3 s to one of 17.8. In 9000379 the slow node's writes wait 12 s for a flush and a checkpoint just after it is promoted, which confirms the brake.
We also had a slow leader keep its shard while every quorum needs it. 9000176 then passed its 3 GiB, so that has no verdict, and is left out. Left to try: a move that drops no sound voter while its target has a dead one.

**A cause that we had missed.** In 9000176 the message that waited 17.7 s was committed after 6. Its caller gave each attempt 0.9 s, a commit took 1.3, and a repeat was answered only once all of the actor's turns were saved. The actor was busy, so every attempt timed out.
A repeat whose receipt is on the disk now waits for no other turn (`TestRedeliveryOfASavedTurnWaitsForNoLaterOne`). With that, 9000176, 9000379 and 9000387 passed, in one course each. 9000387 had passed before it too, in that build. In a later build 9000379 had one wait of 15.005 s.

**What is left** is the log's brake. In 9000089 it holds the slow node's entries for 3 to 11 s at a time, since a checkpoint takes five to eight of its syncs, and the simulator's log is 384 KiB. A floor on the log's size would pass the seed and change no real node, so we did not add one.
We also let the log gather for a twelfth of a slow sync, and not a thirty-second, to cover a round trip. In two courses of four seeds it shortened some waits, and mended none for certain. It is not kept.

**Test.** `make sim SEEDS=9000089` fails. Any change can shift the others' courses, so CI does not run them.

## Runs that pass 3 GiB

Seeds 9000176, 9000304 and 9000449 are long, since a lagging node takes up to 110 s to refill. They reach the limit after 165 to 330 s of load, with the cluster whole after each round so far. Seed 2817 needs 3.2 GiB.
A profile of 9000379, which allocates 2.2 GiB, is flat: the largest part is the memtable's chunks, at 9%. So we saw nothing to cut, and left the limit as it is.

[`sweep -collect`](../../decisions/511-a-collection-that-no-test-can-see.md) has since played them to their end. 2817 and 9000304 pass.
9000449 fails one check of time: the lagging node loses its disk, and takes 126 s to refill, of 114 s allowed. No actor waits for it.
