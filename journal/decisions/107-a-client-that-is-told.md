# A client that is told

**Problem.** The Go client guessed at a node's load from how long answers took. That cannot tell a queue from distance, a failover or a slow
handler, so each guess needed another: four lanes to each node ([36](36-batches-and-lanes.md), [54](54-after-a-long-cut.md)), a stride for backlogs
([49](49-sharing-a-host-at-a-heal.md), [68](68-a-refusal-is-dear.md)), a detector of congestion with a memory of distances, and delayed dials
([64](64-a-heal-with-no-time-to-spare.md)). Now every answer says how long it waited in the node's queue.

## Which of the old habits mattered

Each was switched off alone in `c875116`, under the client's own tests in virtual time. The drills that first called for them were not run again,
so "none" means only that those tests did not need it.

| Switched off | What failed | Now |
| --- | --- | --- |
| The lane for forwarded sends | None | A sender belongs to a host, whichever node carries its batches |
| The lane for retries | None | Retries still have batches of their own |
| The lane for backlogs | A fresh message waited 12 s, where 1 s is allowed; three more tests | The window, and turns by shard |
| The stride | A fresh message waited 1.9 s, and 3.9 s beside a busy actor; two more | The window |
| Eight full batches at most | 43 requests open at a slow node, where 16 are allowed | The window |
| A backlog's line in one request | Two requests at once | No pipelining while the host may refuse |
| Moving a backlog to its host | 24 of 55 requests went round | The node is chosen as each batch leaves |
| The congestion detector | 1,000 messages took 1,001 requests on 119 connections; a late answer was given up | Messages linger for as long as the node says |
| Delayed dials | None | No further request while four are connecting |
| The growing time-out | A far client's backlog was answered after 99 s, where 70 are allowed | It grows with distance and slow commits, not with the queue |
| Holds | A bystander waited 752 ms; 326,000 requests a minute to a stranded shard | The breaker |
| Hopes | 161 requests a minute for 15; 400 reads made 64,000 | The breaker |
| 32 woken reads at a time | None | Kept, since reads have no window |

## The design

A line waits in its shard, and the shards of a host take turns at one `sender`, which has the window. An open `breaker` takes its shard out of
turn, so no line ever moves between queues. Both types have time handed in, and `client/testdata` has their transcripts. The package is no shorter than it was.

The window alone was not enough in three places.

- **Messages that hang fill it.** So two actors of each shard may always send, unless the host says that it is overloaded. One prompt answer then
  doubles the window beyond all that is stuck, because a window is reckoned from what was under way.
- **A far client queued behind itself.** A batch is answered at once, so the next window leaves at once, and its last message waits for all the others.
  That held a client to 100 ms of work a round trip: 15 s of work took 55 s from 800 ms away. The window is now paced over the round trip.
- **It can fall to one message**, which is the dearest batch. The least is 16.

In a model of one host (`testdata/heal`), a backlog drains at 98% of its rate from one client or twenty, and at 88% from 300, on one connection each.
From 200 ms away it is 82 to 90%. **Five clients 800 ms away oscillate**, between 37 and 95%, and draw refusals.

## On real nodes

The machine was very busy throughout, with a load of 30 to 200 on 32 cores, of which these runs had six. Old and new clients ran in turn against the new nodes.
Only large differences mean anything. The new client lingered for a quarter of the node's wait (`74ad257`), except in the last column.

| | Old | New | Lingering for the whole wait |
| --- | --- | --- | --- |
| `drill flood client`: goodput | 121, 93% | 141, 104% | 114% |
| Its light caller's p99 | 529, 127 ms | 280, 126 ms | 110 ms |
| `drill split-long --nodes 9 --load 5000 --hold 45s`: all served | 8.3 s | 13.9, 11.5 s | 8.8 s |
| Its whole backlog | 9.9 s | 14.0, 14.0 s | 11.0 s |
| With `--load 12000`, which overloaded the nodes before the cut: all served | **25 s** | **20 s** | |
| Its whole backlog | 26 s | 32 s | |
| `bench local`, medians of seven: events a second | 42,100 | 37,800 | |
| And p99 at 20,000 a second | 56 ms | 53 ms | |

**A wrong guess.** We took a quarter of the wait to be enough company for a message. But a log of every request showed 3,000 to 4,000 requests a second during the heal,
of three or four messages each. Lingering for the whole wait costs the far client in the model some 5%.

The benchmark's runs ranged from 30,000 to 53,000, so it is **not shown** that the new client is as fast. In a traced run the windows stayed above 4,000 and held little back.
With the final code, as the load fell, pairs gave 18,250 against the old client's 23,645, 37,411 against 50,432, 64,176 against 66,953, and 55,459 against 28,344. It needs a quiet machine.

## Python and TypeScript

They send one message to a request, and know no hosts. So each has one window over all its requests, by the same rule, and lets one more go when nothing has moved for 200 ms.
After a `Retry-After` they used to return within a few milliseconds of each other, and now spread over as long again. Python also closed all its connections to a node at a 429,
and so paid for each refusal in handshakes.
