# A refusal is dear

**Problem.** After [64](64-a-heal-with-no-time-to-spare.md), 100 overloaded nodes still took up to 18 s to answer one client's backlog after a heal. That client had 18,000 messages
waiting and sixteen others had 1.3M, so a fair share would have served it in a few seconds.

Our own machine was too fast to show it, so we gave `drill split-long --nodes 100 --load 26700 --rate 340 --hold 140s --insecure` 24 of its 32 cores. Then it failed, and we logged every request.

- **Every client doubled its batches until it was refused.** Clients aim at answers in 0.7 s, and a node gave up on a batch after 0.6 to 1.25 s. One doubling crossed that gap.
- **Then the node refused everyone alike.** It let in whoever would give up first, and with the queue at its limit that is a lottery. 3,400 single sends lost it in one heal.
- **A refusal cost 2 to 3 s**: the wait, a rest of 1 to 2 s, a trial, and a new start at 16 messages. The last actors to be served had been refused two or three times.
- **A line went in two requests at once.** When the first was refused or overtaken, the second sat at the host until it got 425.
- **Most of the backlog went round by other nodes for the first 5 s**, at twice the cost. A returning host was not ready until it had all its shards back, and some of those
  had to wait for [a replay that we put off on purpose](49-sharing-a-host-at-a-heal.md). So it always ran into the limit of 3 s, and the client's next probe came 2 s after that.

## Options

Each row adds to the one before, and is one run unless it shows two. Runs of like code differ by several seconds, so no single step is proved by its time.

| | Served after | Whole backlog | Fresh requests refused |
| --- | --- | --- | --- |
| Before | **15.9 s** | 24 s | 3,400, on 32 cores |
| Half of each round goes to the smallest requests (`e5ea2ef`) | **16.4 s** | 23 s | 160 |
| A line is in one request at a time (`86ca27d`) | 11.6 s | 33 s | 260 |
| Its batches keep their size meanwhile (`40f2ec0`) | 11.9 s | 23 s | |
| A node that is behind is ready, and is probed again soon (`ce38bb6`, `6a09e22`) | 14.0, 7.9 s | 23, 20 s | 190 |
| A batch may wait twice as long (`ab8cb5f`) | 10.2, 11.5 s | 21, 21 s | 60 |

**The first step is what allows the last.** While large requests could hold up small ones, their wait had to be short. Now they can wait for the client's pace to come down, and if that
is not enough it is the largest that are refused, whose senders should slow down anyway. The price is paid in a flood of single sends: in a model of one, 6 of 20 large batches get in, where 15 did.
Smallest-first alone would let in none, which is why the other half keeps the old order.

We had meant to start from `cf6c910`, which made refusals cheap by overriding `Retry-After`. Not refusing turned out to need no such liberty.

## What that broke

**Overload got worse.** A flooding client had up to 32,000 messages out at one node. With the longer wait more of them got in, with a second left, and were answered too late.
The log showed that all the loss came in the first 8 s, before the lines had fallen into the paced lanes. So the client now keeps a flood to itself.
`bench/strain.sh overload client`, three runs each, side by side with the data in memory:

| | Goodput, of saturation on the empty store | Sends that got 503 | 425 |
| --- | --- | --- | --- |
| Before | 92, 82, 73% | 500 to 7,200 | 13,000 to 20,000 |
| With the longer wait | 83, 74, 70% | 48,000 to 67,000 | 13,000 to 18,000 |
| **At most eight full batches to a node** (`6b7ab80`) | 97, 95, 94% | 0 to 2,500 | 430 to 500 |
| At most four | 97, 101, 97% | 0 to 1,200 | 140 to 260 |

With the last changes, four runs gave 91 to 106%. Four batches are a little better here, but would hold a client 200 ms away to 10,000 messages a second for each node. By plain HTTP nothing changed: 90 to 100% of the mean saturation, against 84 to 95.

**Three more mistakes were ours**, the first two found by readers who had not written the change.

- With one request at a time, an actor that is sent 500 to 1,000 messages a round trip *never* caught up after a short fault. Two such actors on a node never had, before either.
  A backlog whose batches are full now gets a second request, and more with distance. We set no bound on those at first, and 34 at once swamped a slow node.
- Eight full batches for stuck actors shut out all others on that node for 1.5 s. The limit now holds only while 500 lines are queued.
- We had begun to measure each node's distance by itself, so that a far client's batches would grow. But then a client that starts amid congestion takes it for distance. For a minute, a node now counts as being as near as the nearest.

A test for far clients also showed that one 800 ms away could never make its first request, since connecting used up the time for the answer.

## The result

No answer was wrong in any run.

| Served after the heal | Before | Now |
| --- | --- | --- |
| The drill above on 24 cores, three runs each in turn | **20.0, 19.7, 16.3 s** | 11.7, 11.3, 10.9 s (`ab8cb5f`) |
| Its whole backlog | 24, 24, 21 s | 23, 20, 23 s |
| The drill that first failed, `--rate 170` and five minutes, on 24 cores | not run there | 11.7 s (`6b7ab80`), 10.2 s (`7531785`) |
| The drill above on another machine of 32 cores | **18.1, 16.6, 17.2 s** | **19.1, 16.3, 15.2 s** (`6b7ab80`) |
| Processor time that its host withheld in those runs | 176, 7, 7 s | 536, 149, 337 s |
| 300 nodes with keys, a cut of 140 s, 32 cores | 10.7 s | 11.0 s (`6b7ab80`), 11.1 s |
| The same on 24 cores | **21.8 s** | **18.3 s** (`7531785`); **17 to 26 s** on the machine of the old run |
| `keelhaul bench local`, three runs each in turn: events a second when saturated | 129,000 to 144,000 | 124,000 to 142,000 (`6b7ab80`) |
| And p99 at 20,000 a second | 7.4 to 12.9 ms | 6.8 to 9.5 ms |

**Side by side the gain is plain, but the other machine did not confirm it.** Its host was busier than the time before, and the old code was not run again beside the new, so those two rows are no fair comparison.
They are misses all the same. The 300 nodes gained nothing: their backlog is small, and what they lack is time for handshakes and gossip. [69](69-a-heal-that-fed-on-itself.md) goes on from there. The whole backlog takes as long as it did, since the work is the same.

**A scare.** One run of the 300 took 44 s, and a later one never formed a cluster. We blamed the distances above, and then a busy host. In fact both had inherited a narrow processor affinity from the shell: 16 cores, and 2.
The mistake about distance was real, as a test shows, but not the cause. On two cores, 300 nodes suspect each other faster than they can refute it, and were still doing so after three minutes.

## What it does not do

A flood for fewer than 500 actors is not held back, and a slow node may then answer it too late and be sent it again: in a model, 12 s of work took 19. `AnyOrder` messages for one stuck actor can keep others waiting for one attempt.
