# A courier for each kind of mail

## The problem

Each delivery went alone: a request, a task of the admission queue, a lock and a lane, a receipt. And one goroutine read the disk for all of a node's mail, from one queue, 16 reads to a round of the admission queue.
`bench/mail/run.sh`, on three nodes that shared four busy cores with their load, had a client's send at 42 µs, and a piece of mail at 100 to 180. Three open bugs came of the shared queue and the shared credit.

## What was built

- **A courier for each kind,** with its own queue, backlogs and flow in the admission queue. It pays afterwards, for up to 128 reads at a time. Mail that comes alone leaves at once; otherwise it gathers for 2 ms.
- **A parcel for each node.** It is one request and one task, and takes each shard's lock once.
- **A scan brings the mail.** It took one iterator for 16 routes, and then one for each. A route's only piece now comes with it, and a backlog keeps a cursor in place of a page, so it takes 0.5 to 2.5 KiB and not 8.
- **Credit by the time taken.** A receiver that has not shown itself quick leaves half of the room to those that have, beyond its first delivery.
  An [earlier attempt](../bugs/mail/bug-backlogs-use-up-their-memory.md) marked the slow ones instead, and they held the credit until they were found out.
- **A route waits as the kind of its oldest piece,** [wherever that is filed](../bugs/mail/bug-busy-pair-keeps-its-topic.md).

## A slow receiver in a parcel

| Option | |
| --- | --- |
| Answer when all are saved | One slow actor would hold up 127 routes, and their credit. |
| Answer early, and have the rest sent again alone | Needs no state, but a busy receiver would get most of its mail twice, just when it is behind. |
| Keep a call for each, and only share the packets | Saves the system calls, and none of the tasks, locks and timers. |
| Answer after 10 ms with what there is, and a ticket for the rest | Chosen, and the only one built. |

What a parcel does not settle goes alone, by the old way, which knows how to wait for a shard's host. So a failover costs what it did.

## Wrong at first

Once a scan carries mail, what it has read can be stale. A piece that is posted during the read finds no route, and only marks the slice; the next scan then skipped the route as one that "has no more".
We found that by reading. A scan now goes by the numbers on the disk.

## Measured

`bench/mail/run.sh` with 100,000 actors, on 32 cores that ran nothing else. Three runs each, in turn, against the same commit with this entry's changes and those of [261](261-lanes-on-a-starved-node.md) to [263](263-a-calls-answer-goes-to-its-sequel.md) undone.
So each row has the gain of splitting batches in two, which the first shows by itself.

| Thousands a second; µs each | Before | After |
| --- | --- | --- |
| A client sends to each | 174, 177, 148; 100, 84, 100 | 222, 163, 198; 71, 91, 81 |
| A client sends all to one | 66, 65, 70; 43, 43, 41 | 88, 78, 89; 41, 45, 40 |
| Each is sent a message, and mails one actor | 48, 49, 53; 242, 226, 218 | 75, 57, 70; 158, 208, 166 |
| One actor mails each | 26, 27, 29; 288, 272, 263 | 70, 62, 73; 113, 130, 110 |

The goal was half of a client's rate. **Mail to one actor meets it, at 0.7 to 0.9. Mail from one misses it, at 0.3 to 0.4** of a client that sends to the same actors.
All of that mail is written, read and trimmed by one shard, and its sender reads a count for each receiver within its turn. On four cores, where the client is slower, one run gave 0.51.

The old special cases for failing and stranded routes all stay, so the relay has grown by a little. The parcels are new code too.

## A fee's time to its charge

It is **not mended**. Saturated with a window of 32,768, its p99 was 1,163, 213 and 520 ms before, and 1,360, 1,040 and 1,171 after. That led us to [the false forecasts](261-lanes-on-a-starved-node.md), whose fix we could time only on four cores.
There the p99 stayed at 340 to 430 ms. It counts from the fee's turn, and in two traced runs the p99 of that turn's own commit was 350 and 360 ms, of 430. So the queue stands between the append and the apply, before the mail may leave.

## What it costs

Mail that multiplies now fills its whole credit, and that queue stands before the commit, where a client's turn waits too. Three nodes shared four cores, and each cell is one run.

| A lone client's send beside a runaway, ms | Before | After |
| --- | --- | --- |
| Each node takes one core for its own | 39 | 52 |
| Each takes all four for its own, so admission sees idle processors | 68 | 236 |

Pacing a courier by its deliveries' delay would shorten that. But it would also hold back charges when it is clients that fill the queue, so we did not build it. Admission should see the commits' backlog instead.
[A window](291-a-window-for-mail-and-watchers-that-read-nothing.md) has since been given to the mail that can multiply.
