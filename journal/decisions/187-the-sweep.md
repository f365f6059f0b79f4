# The sweep

## The problem

From cluster version 11 the runtime writes stored values itself. A turn rewrites its own actor's state, but most of 40 million shipments sleep, and items, timers, calls and mail
are written once. While one old value is left, the frozen reader and its guesses are needed, and no change of a type can be checked at the deploy. The rows that mail used to leave must go too,
and an index will need building. All three change rows that no turn comes to.

Replicas compare checksums, so each change must be an entry. And it must never undo a turn: a state that is read, rewritten and written back a moment after a fee has lost that fee.

## How a change gets in

| Option | Why not |
| --- | --- |
| Each replica rewrites as it compacts or starts | Replicas would differ, and would have to run the program. |
| The host reads the disk, and replicas compare and set each row | An activation keeps its state, and sends a large one as a delta from the bytes that it knows. Replicas would apply that to other bytes. A turn that keeps its state, in the same entry, would also write the old one back. |
| Take an actor only while it is not active | A busy actor's items and timers would never be reached. |
| **A visit in the actor's mailbox, which makes an aside** | Chosen. It needs no new argument: one worker, the fence, and compare-and-set on the activation. |

The walk only finds actors. A visit waits until its actor's turns are saved, and reads the rows again. So a job is two functions over raw rows, and needs no view of unsaved ones.
With that wait taken out, `TestSweepDoesNotUndoATurnThatIsNotYetSaved` fails. An actor that was activated only for a visit is dropped at once, or the sweep would empty the cache.

Outboxes are the exception, since trims delete their rows without the actor. We first wrote such a row only if it was still there. Then a recovered shard learnt to empty a repeat in place,
which "still there" would have undone. Old mail cannot be such a repeat, but the write now names the digest of the row that it replaces.

Erasure keeps its own walk. It goes through one actor's history, whose partitions no aside may write, and replicas redact the rows themselves. To fold it in would have added a second kind of job.

## Progress

A cursor in the shard's `Meta` is free with splits, but no backup has it, and one late row would send it back over all later slices. So each slice has a row for each job, with a cursor within the slice.
One entry marks any number of empty slices. A shard that begins empty says so in its `Meta`, and writes no such rows: 16,384 of them would be most of a small cluster's backup.
The price is that the restore of a new cluster's backup is walked once, and nothing is found.

**An old value can appear behind the sweep.** The first design missed that. A repeating timer writes its body again, a failing call its request, and old mail may be parked in a shard that was swept long ago.
We considered rewriting at each such place, but every new writer would have to remember. Instead the one function that measures a draft also looks at its values, and an old one reopens the slice in the same entry.

## "It has ended"

The gate needs that while no host runs, so it is in the directory's table. The leader sets it when two readings in a row have every slice ended, since mail can move between the answers of one.
What it stores is the sum of all slices' counts of recoveries. A split leaves that alone and a recovery raises it, so no code that recovers has to remember to clear anything.

A value that the program cannot read does not hold the fact down. If it did, the deploy that mends the program could be refused for it. It is counted, listed, and tried by every new host.
We kept no id of the build for that: a deploy always changes hosts, and only slices with leftovers are walked again. A slice names its first 8, so a type that was removed cannot fill the disk with causes.

Two mistakes were in the retries. Each pass was followed by a rest ten times as long, to bound their cost. After a first pass of half an hour, an answer that was delivered a moment later
would have held the fact down for five hours. And a rewrite that overran counted as unreadable at once, so a starved node could have ended the sweep on a sound value. It now gets three more tries.

An answer in an outbox has no type there: only the asker's sequel says what it is. It holds the fact down until it is delivered, which takes an operator if mail ahead of it is parked.

## Measured

Three nodes and the load on four cores of a machine that others kept busy, so only the large differences count. 3d76f26 stored a million shipments.

| | |
| --- | --- |
| With no requests | 27 s, or 36,000 values a second. 99 µs a value on all three nodes |
| Where that goes | 32% in reads of the head: twice on the host, once on each replica. 11% in the frozen reader and the codec |
| A census of the million | 0.2 s. It said 1,001,166 |

At 5,000 events a second, a tenth of them to stored shipments. A cell is the range of ten seconds, in ms:

| | p50 during | p99 during | p50 after | p99 after |
| --- | --- | --- | --- | --- |
| Paced only by the admission queue, 128 rows a step | 41-145 | 109-410 | 8-23 | 29-67 |
| At most 500 visits a second and core, 32 rows a step | 15-23 | 44-100 | 15-49 | 37-190 |
| The same, at another time | 4-7 | 12-41 | 9-13 | 26-95 |

We had guessed that the queue's class for background work was enough. It gives out whatever time the host has to spare, but two thirds of the applying is on followers, ahead of the turns in the same log.
Paced, its effect is less than this machine's noise. The two changes were not measured apart, and the rate with no requests is from before both. The limit applies only while a node has requests.

## Under faults

`test/sweep` starts from folders and a backup that 3d76f26 wrote, with every kind of value. It kills, freezes and cuts off nodes, adds some, and restores a backup from the middle of the sweep,
while fees go to the very rows. Then it lets every timer, call and parked message fall due, and checks positions, bodies, calls' keys and each disk's rows. 40 seeds passed.

The first such story proved nothing: in virtual time the sweep was over before the first fault. It now fails if that happens. The story of a recovery has such a check too, which showed that the replica
that was to stay behind had been replaced by then.
