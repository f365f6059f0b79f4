# Why a backlog of chains never ended

## The problem

300 processes were kept to a third of their cores for 20 s, under plain HTTP with chains of `Keelhaul-After`. A minute after the cores came back, a seventh of the events had no answer.
`keelhaul drill squeeze` now plays that. With 12 nodes on three cores, 1,500 events a second and 1,000 connections, 150 to 730 a second got through after the squeeze, and 43,000 were left a minute later.

We expected a costly path, or retries made dearer by quick refusals. But **a profile showed the cores 68% idle.**

The sender retries each request by itself, so its backlog arrives in no order. Nearly every retry found its predecessor missing, held a connection until its time-out, got 425 and was thrown away.
Those took all the connections, and the few that could have been applied queued behind them. Even with connections to spare, a chain gains only a few messages for each round of retries, so one that gets several a second never catches up.

## Options

| Option | Verdict |
| --- | --- |
| Answer 425 at once | Not built. It frees the connections, but a chain of *n* still takes some *n*/2 rounds. |
| Tell senders to retry in order | The manual does. It mends nobody's program. |
| Answer 425, and apply the message later all the same | No: 425 says that it is not applied. |
| **Keep the message, and answer 503 at once** | Chosen. 503 says that it may still be applied. One round of retries brings the whole chain, and the next collects the answers. |

A kept message is like one that the network has delayed, so it needs no new safety argument. It is screened like any other, and is lost with its host's session.
Hosts keep only for a token that has just had 16 of those 425s, and only behind a message that they have seen. So a sender that names an expired id still learns of it.

## Measured

One run each, with no wrong answer. The machine had other work.

| 12 nodes | Before | After |
| --- | --- | --- |
| 1,500 a second: the backlog is gone after | never, in 60 s | 3 s |
| CPU for a turn before, during and after the squeeze | | 1,083, 605, 921 µs |
| 2,600 a second, which nearly fills the cores: gone after | not run | 21 s |
| CPU for a turn | | 826, 678, 591 µs |

We then ran 300 processes on 24 cores, with the load on eight more. 5,000 events a second was too much for them from the first second, so this was an overload of 68 s and not of 20. Both lost their majority during the squeeze.

| 300 nodes | Before | After |
| --- | --- | --- |
| Unanswered when the load ended | 335,000 | 264,000 |
| Events a second in the next 30 s | 800 to 1,700 | 2,600 to 18,000 |
| Unanswered 60 s after it ended | 238,000 | 26,700, **and stuck** |

## What went wrong

Those 26,700 fit the busiest shipments, whose 13,600 events each were more than a host of 256 MiB had room to keep. A chain runs only to its first gap, so a random two thirds of it are nearly worthless.
A host now remembers the order of all, at 96 bytes each, and gives the room for bodies to those nearest to their turns. In virtual time, a backlog of four times the room ends in 13 s. One of 1.2 times took 26 s without that, and 11 s with it.

On 12 real nodes, a squeeze of 50 s at 2,600 a second, with only 2,600 shipments, left 160,000. They were all answered 70 s after the load ended. But the backlog grew until then, and **a turn cost twice as much as before the squeeze:** there were 3.5 requests for each event.
So an event is cheaper under a backlog only while the hosts have room for that. **The 300 were not run again.**

With 8,000 connections on one core, the load collapsed by itself: it timed out on its own TLS handshakes while the nodes were half idle. The drill now allows it 1,000 for each core. A node cannot mend that.

## The three older bugs

Each script was run once, the first two at the same time. None of them uses chains of single requests, and all three stay open.

- `overload_outlasts_heal` held: all had served 7.7 s after the heal, and the larger side after 12.1 s. It has held before by luck.
- `heal_with_backlog` held, with a longest wait of 6.8 s for an actor, and 25.9 s for the backlog.
- `late_answers` failed as before, with 4,169 late answers. [No node can answer before a handshake](../bugs/clients/bug-late-answers.md).
