# The batch is the host's unit of work

## The problem

Each message that came to a host woke a goroutine for its actor. It took the shard's lock five times, read a clock some eight times, set and stopped a timer,
changed a dozen counts that all processors share, and had a callback of its own at the commit. In a profile of three one-core nodes at 95 µs an event,
routing, admission, the mailbox, screening, the worker and settling came to about 18 µs. An earlier study, with two cores a node, had 36. A bare prototype's turn takes 3.4.

## The design

A shard has one queue of actors that have jobs, and up to eight *lanes*. A lane takes 64 jobs under one lock, reads the time of day once, and runs them in a loop.
Their turns are appended together and settled by one callback. Memory is still claimed for each job, but on a `Tab`, which changes the shared counts once.

The difficulty is that no actor may wait for another. One rule keeps that: **a batch has 2 ms.** Then its finished turns are appended, each actor that has
not begun gets a goroutine of its own, and another lane may start. So the worst case is the old design, 2 ms later. The rule needs to know nothing of why a job is slow:
it covers a sleeping handler, a cold read, a sandbox and a wait for memory alike. A batch of one job sets no alarm, so a lone caller pays nothing for it.

| Option | Verdict |
| --- | --- |
| Each lane owns the actors of a hash range, as in the prototype | Not built. A hot actor would share its lane with the same neighbours for good, and a request would be cut into eight times as many batches. |
| A lane takes jobs out of their mailboxes in advance | Not built. Three things must still get at those jobs: a recalled copy that must go first, an overdue id that keeps its place, and the end of a session. |
| **A lock in each activation, for its mailbox** | Chosen. It is seldom contended, and all three work as before. |
| Hand the rest of a slow batch to one new lane | Not built: 3,000 slow actors would take 6 s to start. With a lane each they take under 0.2 s, as a test shows. |
| Time the disk's reads, and give cold actors lanes of their own | Not built, since the 2 ms cover it. **Not measured on a store larger than memory,** where each batch may now spend 2 ms on reads that were once parallel. |

Two smaller things went in with it, and were not measured apart. Idle actors are evicted by second chance, since the exact order wrote to two other actors for each message.
And a handler's time-out leaves Go's timer running between turns.

## What it gained

Each step against its parent, in turn, on a machine of 32 cores that ran nothing else. Three nodes have eight cores each, without TLS, and the load has the other eight. Ids are random.

| "Run turns in batches, on a few lanes a shard" | Before | After |
| --- | --- | --- |
| Saturated, uniform keys: µs an event | 203, 177, 167 | 163, 164, 163 |
| Thousands a second | 82, 91, 109 | 101, 92, 101 |
| One hot actor: µs an event | 268, 137, 166 | 117, 123, 157 |
| Thousands a second | 20, 25, 24 | 29, 27, 24 |
| 800 a second: p50, ms | 1.60, 1.56, 1.42 | 1.62, 1.77, 1.57 |
| µs an event | 2,206, 2,219, 2,056 | 2,269, 2,425, 2,200 |
| Time stolen by the machine's host, s | 44, 43, 13 | 23, 46, 25 |

That is 8% of the CPU at the median, and no clear gain in rate. At light load each pair is a little worse, though the ranges overlap.

On one core a node, the same stages fell from about 18 µs an event to about 11, by one profile each. **The aim of 8 is missed.** Of what is left, mail takes 2 µs,
finding the actor in its shard's map 1.5, and the quarantine's note 1. The last two are mostly misses of the cache.

**Three later steps have no measurement of their own,** since no quiet machine was free:

- "Append a lane's turns under one lock". Before it each turn still took the session's lock, which was 1% of the CPU.
- "Spare a turn its repeated hashes and look-ups".
- "Read a new sender's count once". The second read was a quarter of the lanes' time in a fan-in.

We also tried reading a byte of each actor's state before a batch begins, so that those misses overlap. Equal runs then differed by more than it could gain, so it is not in.

## One hot actor, and mail

**100,000 turns a second for one actor is missed by far,** as the table shows. Its one lane took about 21 µs a turn on one core: 8 to look up ids, 4 in the handler, 4 in the journal's draft,
and 4 in the host. The goal allows 10. The store has since changed how it looks up ids.

Mail still goes as one delivery for each pair of actors. A batch of 64 turns sends about two pieces to each node, which seemed too few to be worth batching.
In one run on three one-core nodes, where a client sent one actor 23,450 messages a second:

| | Took | Of that client's rate |
| --- | --- | --- |
| Mail from one actor to 100,000 | 6.2 s | 69% |
| From 100,000 to one, with the timers that send it | 9.5 s | 45%, where the goal is half |

## What went wrong

- The first version had a commit count its drafts down, and never up. So turns were answered before they were saved, and 42 tests failed.
- A stopped timer stays in Go's heap for a while, and a lane's kept its whole shard alive. The test of idle actors' memory found that.
- Counting the busiest actors showed as 1 µs an event, and I nearly rewrote it. It runs only for 10 s after somebody asks, and my script had just called `status`.
