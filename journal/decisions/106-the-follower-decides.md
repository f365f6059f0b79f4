# The follower decides

**Problem.** Raft sent each follower up to 4 MiB for every shard, whatever the follower could take, on the connection that also carries the heartbeats.
It read what a returning replica lacked from Pebble, under the group's lock, on that connection's reader. Four mechanisms made up for this: a random wait of up to
45 s before a replay, pieces of 8 KiB, yields in the applier, and a fixed rate for snapshots. None bounded memory, and the wait left a shard a copy short on an idle
cluster. And [at full size](103-an-outage-of-questions.md) leaders took overload for a bad link, and passed shards round between machines that were all as late.
Our tests missed both: they had one shard, or one bad node.

All real timings here are from a very busy machine (a load of 28 to 160 on 32 cores, shared with other work).

## Switching off first

**Write rounds stay.** 12 nodes on three cores, `keelhaul bench --distribution uniform` for 10 s, on and off in turn, with the admission queue in. p50 / p99 in ms:

| Events a second | With rounds | Without |
| --- | --- | --- |
| 3,200 | 322 / 5,538; 6 / 15; 18 / 45 | 5 / 26; 7 / 27; 17 / 84 |
| 8,000 | 35 / 137; 36 / 186; 52 / 239 | 77 / 406; 183 / 1,057; 138 / 494 |

We had expected the queue to make them needless. But it paces one process, and rounds save the kernel's work for all on a machine.
They won five pairs of six, by 1.8 to 5.7 times at p99. The first run is unexplained.

**The pieces and the yields go.** Three nodes with a core each, 6,000 events a second, and one node paused for 27 s, which is too short for the random wait. One run each:

| | Whole after | The worst second's p99 after the return | In the five seconds before |
| --- | --- | --- | --- |
| Old | 2.1 s | 4,161 ms | 2,621 ms |
| without the 8 KiB pieces | 2.2 s | 98 ms | 2,408 ms |
| without the applier's yields | 2.2 s | 2,457 ms | 2,375 ms |
| New | 3.5 s | 130 ms | 218 ms |

The last column shows that the noise is as large as any effect, so this says only that neither was seen to help. The rate of snapshots and the sweep's rest were
deleted without a measurement. In virtual time the random wait cost 7 to 45 s after a cut of five minutes, and the replica now has everything within 1.5 s of the heal.

## A window, and fetching

Each answer of a follower has a window: its shard's share of memory, less what its applier has in hand. The leader pushes entries that are in memory and fit.
Of any others it sends only word. The follower sets memory aside, fetches one piece by a call, and asks again when that is synced and applied.
Both ends do that as background work of the admission queue, unless the group waits for that replica. Snapshots, checksums and sweeps are background work too.

- etcd raft cannot be told to withhold. So its appends are only cues, and we make the real ones from the same log.
- It is given stubs for entries that are not in memory, so it never reads the disk. The applier and the server of a fetch do, outside the lock.
- We considered, and did not build, one window for each pair of nodes. An entry of 8 MiB exceeds any such window, so 16 leaders could still send one each.
  Only the receiver can put those in turn, and once it can, a fixed share for each shard is enough for the rest.

The price is a round trip more for an entry over the window, and large entries one at a time. With `--memory 256MiB`, a node that had missed 60 entries of 7 MB was whole after
9.9 s, against 5.0. Our first version took 15 to 20 s; it read each entry once to learn its size and again to send it, and the log now remembers which are large.
**That node's peak was 423 MiB, against 345 before**, in one run each and without the other work on memory. In two heap profiles of the first version one entry in transit was ours, and
nearly all the rest was Pebble's batches and the buffers of its flushes. So this bounds replication's part, and does not by itself keep such a node within its memory.

`keelhaul bench local` saturated at 30,771, 39,703, 38,978 and 23,565 events a second before the window (92fd7f9), and after it (2f9ef22) at 32,021, 27,473 and 46,148, and 37,427 at a load of 150.
That is noise, and wants repeating on a quiet machine.

## Lateness that is not a link's

- **A starved node says so**, when its ticks or its queue's rounds are over 50 ms late. Nobody limps for it, followers wait three times as long, and it is handed no shard.
- That was not the failure at full size, where the kernel was saturated and the process was not. We first tried a wary successor (18667b6): whoever follows a late leader does not limp.
  It held with 300 ms on every link. With 600 ms or more the group had no leader for the next minute, since elections do not finish on such links. The first move is already the outage.
- **So a follower whose own shards are mostly late says that it would lead no better.** With up to 2.5 s on every link no shard moves, and one node's bad links still lose it its shard within 5 s.
  A follower that leads no busy shard has no such evidence, so a cluster with one shard behaves as before.

## What stays

Doubt stays, since a busy node may still be behind for long. Its two thresholds in entries are gone: a replica is behind if it lacks what was committed a beat ago.
For the same reason a stopping node still waits for a peer that is catching up, and a node that is behind is still ready once it can pass sends on.

**Not done.** Elections still fail when a round trip takes over a second. A leader's answers to fetches are bounded by its followers' memory once they are in the transport's queue, not by its own ([mended since](../bugs/replication/bug-fetch-answers-outgrow-memory.md)).
Nothing limits snapshots on a narrow link now but TCP. None of this has been run at full size.
