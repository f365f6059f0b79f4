# A turn is encoded once

## The problem

A profile of three saturated nodes gave about 45 µs an event to preparing, encoding, replicating, applying and settling turns. A bare pipeline does that in 10.
A turn was a tree of structs that lived until its commit, and each replica built that tree again. The leader copied an entry about nine times, mostly into fresh memory.
Every turn took the session's lock, and the goroutine that applied an entry then answered all its callers.

## What was built

- **The format stayed.** Protocol Buffers take fields in any order, so a turn is encoded as it is staged, and an entry is those bytes and then its other fields. A replica finds the turns, and decodes each in place into one struct that it uses again.
  A format of our own would save some of the 1.5 µs that reading takes on three replicas. It would need a second, frozen applier, and was not built. A fuzzer holds the reader to the generated decoder.
- **A draft is recycled** as soon as it is staged, with the memory of its rows. Features write rows as they did.
- **A group** of drafts is appended under one lock, and answered by one call.
- **Unsaved rows lie with their actor,** in a queue of bytes, so looking for an id takes no lock that other actors share. With the queue inside the actor, an idle one passed the kilobyte that a test allows. It is now behind a pointer.
- **Large entries are answered on a goroutine of their own,** while the applier goes on.
- **Replicas skip the read of a cold head:** see [219](219-cold-heads-unread.md).
- **The copies for the log and the peers go into reused buffers.** The entry that Raft and the applier hold is allocated once and never reused, which is why reuse cannot change a committed one.
  So there are still about as many copies, and on the leader only that one is into fresh memory.

## What each step gained

On a quiet machine, three alternating runs of 5 s: three nodes of three cores, random ids, no TLS. Two other clusters ran on the other cores and the same disk. Each figure is µs of CPU an event, for whole nodes.

| Step | Load | Before | After |
| --- | --- | --- | --- |
| All but the last point, which were not measured apart. The host still appended one turn at a time | uniform | 94.3, 74.8, 74.9 | 71.0, 71.2, 73.7 |
| | Zipf | 87.3, 80.2, 78.3 | 75.5, 69.7, 67.0 |
| | one actor | 91.5, 89.4, 95.5 | 87.1, 86.8, 70.4 |
| "Reuse the buffers that carry an entry to the log and the peers", which also fetches tips together | uniform | 87.3, 62.3, 61.8 | 64.2, 64.0, 63.1 |
| | one actor | 87.8, 79.9, 81.3 | 80.3, 80.4, 71.9 |

The first run of all was slow in both steps, so trust the other two. The first step gains 1 to 4 µs on uniform keys, and about 11 on uneven ones.
**The second shows no gain,** and uniform keys were 1 to 2 µs worse. We had expected 2 µs, from a profile of a busy machine made before the heap had huge pages.

One actor went from 29,000-30,000 events a second to 31,000-35,000. **So answering on the applier's goroutine was not what held it there.** What does was not profiled, nor was one shard with many actors measured.

## Where it stands

One profile of three nodes with a core each, on a busy machine, after both steps:

| Stage | µs an event |
| --- | --- |
| Prepare | 2.3 |
| Stage and append | 1.9 |
| Raft | 1.8 |
| The log, less 1.3 for zeroing new segments | 2.4 |
| The peers' transport | about 2.4 |
| Applying on three replicas, less the store's commit | 3.8 |
| Settling, nearly all of it the host's answers | 4.6 |

That is about 19, against an aim of 12. The same profile gave about 33 before, but the host and the store changed in between. What is left is flat.

Schemas' rows are written once for each slice and session. Whether one is saved is now read without the session's lock, and no function of theirs reached 0.4 µs in that profile.
A feed that nobody reads took 68.7, 66.0 and 61.3 µs, against 64.2, 64.0 and 63.1 without. With a reader it was not measured again, so [the goal of a tenth](203-what-the-feed-costs.md) is still not shown.
The feed's tail now copies its records, since an entry's buffer is reused.

## A measurement that went wrong

To cancel noise we ran two clusters side by side, and gave them the same ports. Both loads went to one set of nodes. At a fixed rate that made two builds look exactly alike.
Saturated, one run killed the nodes under the other, which then reported wrong answers, in turn under the old build's name and the new. All those runs were discarded. None of the runs above had a wrong answer.
