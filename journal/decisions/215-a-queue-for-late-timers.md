# A queue for each type's late timers

## The problem

A shard had one scan of its timers, which fired all that was due before it looked at the clock again. Behind 400,000 timers for one instant, another actor's was 45 s late,
on three nodes that share two cores. Timers that failed went back into the same scan, and [did the same](../bugs/calls/bug-failing-timers-delay-all-other-timers.md).

We had planned to put a queue for each kind of work into the [lanes](214-lanes.md). That was the wrong place. Their queue is always short, because the admission queue lets
out only 3 ms of work at a time, and that one is already fair between flows, by cost. But all of a node's timers and outboxes were *one* flow there, and the real wait was before it, on the disk.

## Options

| Option | Verdict |
| --- | --- |
| Sort the agenda by type first, as the outbox is | Not built. It changes stored keys, and does nothing for a bystander of the burst's own type, which is the case that was found. |
| Newest first | Not built. It starves the burst under a steady load, and reverses an actor's own timers. |
| A queue for each timer's name | Not built: a program may make up any number. |
| The scan fires 64 of a type in a lap, and leaves the rest to a second scan for that type | Bystanders' p99 was 1.7 s, but one was **20 s** late. We think that it came due in the burst's own lap. |
| **The same, and one more for each of 64 other instants** | Chosen. The worst was **2.8 s**, in a burst of 24 s, with a p99 of 0.8 s. Sends took up to 1.8 s then. |

Each is one run, on a crowded machine. The goal of 1 s beside a million timers is not shown.

Each scan has a flow of its own in the admission queue, as has each service's agenda and each costly handler.

A timer that passes a backlog could pass its own actor's earlier one. No document promises that order, but a program would be right to expect it. So before a timer fires in a slice
that has late ones, its actor's earlier ones do. That reads the actor's timers, and so an actor with more than 16 waits with the backlog.

## What went wrong

Failed timers at first still went back to the first scan: I had added the hook, and not called it. There they used up their type's 64, and every fourth sound timer of that type was left behind them.

## What is left

- Timers of one type that come due in a crowd wait for each other, whatever their messages. The agenda's rows do not name the message.
- The first lap must still read past the whole burst.
- **Mail is not mended.** Its three open bugs of shared queues lie in the relay's credit and in the order of a pair's mail, and the workspace has one more. No queue for the processors reaches those.
