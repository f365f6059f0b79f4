# Sharing a host at a heal

**Problem.** After [54](54-after-a-long-cut.md), 300 nodes still took 17.4 s to serve everything once a cut of five minutes had healed. The promise is 15.
The timed client had some 57,000 messages waiting, and sixteen others had 3.4M. We guessed that its sends stood in a queue behind theirs.

**They stood in no queue. They were drawing lots.** We built a model that fails the same way, 17.7 s: 32 nodes on eight cores, 267 events a second each,
and sixteen clients. Then we had every client log every request. Two things showed.

- *The pacing of a backlog was mostly bypassed.* A line left the backlog's lane at its first failure, or once it had a full window in flight. The rest of a busy actor's
  thousands of messages then went as fresh ones, 500 to a request and up to 64 requests at once. The paced lane carried less than a fifth of the backlog.
- *The node turned away small and large requests alike.* Its [turnstile](82-overload.md) was first come, first served, and gave up on anyone after 250 ms. Each 429 cost
  the line a rest of 1 to 2 s. On one host, 45 of the timed client's 103 slow or repeated requests were refused, and 27 of those held a single message.

## Options

Each row adds to the one before, and is one run on a busy machine, so small differences mean nothing.
*Timed* is the drill's figure, and *all* is when the last client had its last late answer.

| | Cut | Timed | All | Others' p99 in the worst second |
| --- | --- | --- | --- | --- |
| Before | 2 min | 14.2 s | 15.7 s | 7.8 s |
| In the client alone (`d9ca762`): a line is backlog for as long as its first message is old, and lines take turns | | 15.3 s | 19.2 s | 5.2 s |
| And in the node: a large request waits longer, and whoever would give up first goes first | | 9.0 s | 18.1 s | 3.5 s |
| And a few small requests come in while a large one is being paid off | | 9.0 s | 15.5 s | 2.3 s |
| Before | 5 min | **17.7 s** | 22.3 s | 4.5 s |
| All of the above, and batches that at most double | | 10.2 s | 19.4 s | 2.1 s |
| And a returning replica's replay begins after 15 to 45 s, not 8 to 30 | | **9.0 s** | 14.7 s | 1.9 s |

**The client alone made it worse.** Once it kept to its pace, the refusals shrank most batches to 16, and small batches cost more for each message. Only the node can
see who else is asking.

**Why the order of giving up.** We first meant to mark backlogs with a header, and give them a queue of their own. But size already tells, and does so for a client in any
language. Next we meant to use fair queueing by size, but there a flood of single sends starves every batch, and a message of 1 MiB never gets in. Neither was built.
Ordering by the moment of giving up has both virtues. While there is slack, small requests pass large ones. When there is none, all wait until they are about to give up,
and have the same chance, as before. And since a smaller batch is answered sooner, its client enlarges it, so shares even out without any client knowing of another.

**The replay** had begun in the middle of the drain, on the same nodes. Its price is that a shard may have only two current replicas for 15 s longer, after having had two for five minutes.
`keelhaul status` now shows that.

## We thought that was all

Then we timed it on a quiet machine, with 100 nodes that filled 25 to 28 of its 32 cores: `drill split-long --nodes 100 --load 26700 --rate 170 --insecure`.
The old code took 22.2, 22.0 and 16.3 s, and the new 19.2, 19.8 and 19.5. **Every run missed, and the gain was gone.**

The requests' log showed one node that had taken 170,000 messages, where the next had 41,000. It was a seed. In the first moments of a heal a client knows that a shard is back
before it can reach the host, so it queued the line for a seed, and all clients have the same ones. Lines now took turns in that lane, and so never left it. With 32 nodes this had not shown.
**A line now moves to its host's lane as soon as that is known.** On 88 nodes, after a cut of 130 s and with the replay put off as for a long one, one run each:

| | Timed | All |
| --- | --- | --- |
| Staying with the seed | 15.2 s | 20 s |
| **Moving to the host** | **9.6 s** | 18 s |
| And a least batch of 48, not 16; other work disturbed this run | 13.8 s | 18 s |

We had expected larger batches to help, since half of them were no larger than about 30. They drew more refusals, and are out.

## The result

Every cut here lasted five minutes, and no answer was wrong. The new code is `73c0c03`.

| | Timed, before | Now | All, before | Now |
| --- | --- | --- | --- | --- |
| [300 nodes](308-figures-of-earlier-engines.md#splits) on 60 machines, 80,000 a second; one run each | 17.4 s | **7.2 s** | 18 s | 11 s |
| 40 nodes on five machines, 10,700 a second; one run | | 3.7 s | | 5 s |
| The 100 nodes on one full machine, three runs each in turn | 17.0, 15.0, 16.2 s | 14.1, 13.6, **15.6 s** | 30, 23, 27 s | 21, 22, 23 s |
| 300 nodes on one machine, with keys, 6,000 a second; one run | | **26 s** | | 26 s |

With a core for each node the promise holds. With a third of one it is met barely or not at all, and the gain is small. With a tenth, and TLS, [something else went wrong](64-a-heal-with-no-time-to-spare.md).

In four of the twelve runs on 100 nodes, one of them with the new code, the drill also counted some 80,000 turns on the smaller side after its 5 s. Those are just the runs in which the drill ran out of
file descriptors. A reading that it failed to take counted as zero, and the recorded history showed no such answer, so we take the count to be false. A test has since shown that a failed reading gave just such a count, and it no longer does.

## What it does not do

A host still has to do all the work. In the model the backlog was 7,000 messages on the lightest host and 66,000 on the heaviest, and the heaviest sets the time for
*all*. A client that queues without limit can make that as long as it likes. But the others no longer wait for the end of it.

`keelhaul drill split-long --load RATE` now builds up such a backlog with one command. The drill's own 500 sends a second never did.
