# Slow actors

Promise 4 says that a timer or a piece of mail is at most 15 s late. A slow actor cannot
keep that for itself, but it must not break it for others. [46](46-reading-the-core-as-an-enemy.md)
and [47](47-where-features-meet.md) had each raised a limit to that end. We now measured what lay beyond
the limits, with handlers that sleep for a second.

| One shard, virtual time (`go test ./internal/host -v -run Slow`) | A bystander waited | Now |
| --- | --- | --- |
| 12 actors with 1,000 timers each | 203 s | 0.01 s or less |
| 300 with 50 | 17 s | 0.01 s or less |
| 3,000 with 5 | 4.9 s | 1.0 s |
| 20 receivers with 300 senders each | 457 s | under 0.01 s |
| 20 receivers with full mailboxes | The node shed clients' sends. | It takes them. |

Three real nodes agreed, in one run each. Beside 60 actors with 1,000 timers, 11 of 100 other timers had fired
after 16 s. Beside 20 receivers with 4,000 senders, none of 100 other messages had arrived. Now all do, within 5 ms.

## The mistake

Every limit counted *messages*, in a pool that all actors shared. A slow actor holds its places
longest, so in time it holds them all, whatever their number. Now the pools count *actors*. Each may always have one
message under way, and has an equal share of some more. What waits stays on the disk.

- **Timers.** The scan passes over an actor that has its share, and that actor reads its rows again for itself.
  We had rejected this in 47, for scanning again at each return and for letting failing timers hide later ones. Both
  come of returning to the start. A reader that keeps its place and finishes each lap has neither fault.
  An actor that takes over 100 ms also gives up its place among the shard's 256.
- **Mail on its way.** The relay counts receivers, not deliveries.
- **Mail that has arrived.** A delivery that times out is sent again, so a slow receiver's mailbox fills with
  repeats, and a dozen such filled the node's budget. Mail behind 32 other jobs now has 24 MiB of its own.

We did not build the alternatives. A fixed number for each actor is either too few for a fast one or multiplies into too
much memory. A shared pool for what exceeds the first message is the old fault again: the fast actor with many
messages is left with one for each round trip, and the tests have such a bystander.

## What is left

Memory is finite, so there are still limits, but in slow actors at one time. By arithmetic, not by measurement: 8,192 on a node
with timers; 1,024 with mail from one shard; some 400 on a node with full mailboxes, and fewer if their mail is large.
A call to a service keeps its slot until its actor has noted the result, so a slow actor can delay others' calls to that service.
