# After a heal, the last actors waited for nearly all of a client's backlog

**Partly fixed, and still open.** No actor now waits for the others' backlogs, but the first case still fails on a crowded machine, for another reason.

## How it showed

[heal_with_backlog.sh](../../../test/bugs/real/heal_with_backlog.sh) has three nodes share one core, and cuts them off from each other for 50 s, while a Go client
takes 3,000 events a second for 5,000 actors. After the heal, some actors took none of their messages for 21 to 24 s. No answer was wrong.

## Cause

Lines took turns at the sender, but a turn took all that a line had. The last actor waited for every message of all the others.

## Fix

A turn is an equal share of four windows, and one message at least (`takeInTurn` in [sender.go](../../../client/sender.go)). Order and ids are the line's
business, which is unchanged: each attempt still names the message ahead of it.

`TestBugHealWithBacklog` has 30 s of work wait for 200 actors, and checks each actor's turns. The longest that one went without an answer was 20.8 s, and is 1.2 s.

## The first case, again

Other tests ran on the same cores throughout, so these figures are rough. Each row is one run, and none gave a wrong answer.

| Client | Longest that an actor had no turn | Longest wait of a message | Verdict |
| --- | --- | --- | --- |
| Before | 37.4 s | 37.6 s | an actor waited for over 15 s |
| Now, at the same time | 10.8 s | 64.3 s | messages were left a minute after the end |
| Now, another run | 12.2 s | 69.9 s | the same |

The recorder wants the whole backlog done within a minute, and that limit stays. So the bug keeps its mark until the case holds.

## Cost

**A large backlog on starved nodes takes longer to drain: about 1.7 times as long above, and 2.6 times [on quiet cores](../../decisions/155-the-promises-checked-after-the-fixes.md).** A host does less in a given time when
each actor's messages come singly; [the profile](#the-profile-and-a-second-attempt) says why, and what has been won back. So a client that is offered more than the hosts can take in that way falls behind
where it once caught up. A backlog of few actors still goes in large shares.

A far client's slow start is slower, as fewer messages pass the window as reserved ones. In [the model](../../../client/testdata/heal), the first step's goodput
200 ms away falls from 32% to 25%. For five clients 800 ms away, the mean of all seven steps falls from 43% to 39%.

## Tried, and dropped

A longer round for lines that have had an answer, so that their messages go several at once. With a round meant to take 6 s, the backlog took 57.1 s and an actor
waited for 16.4 s. With 12 s, those were 55.5 s and 43.8 s. That gives up the promise for little.

## The profile, and a second attempt

One node was profiled for 10 s of the drain, under each client. It had its full third of a core both times, and no one function stood out: applying, compaction and turns each took about a fifth.
But a turn cost 337 µs against 218, and the node sent 4.0 frames for each turn against 1.4. The sender dealt a batch out one message to each shard in turn, and a starved host
begins about 16 at a time. So we infer that few turns shared an entry in a log.

**Kept.** A batch now lists each shard's messages together (`batch.gather`). Who is in the batch is unchanged, and so is the fairness. `TestBatchKeepsAShardsMessagesTogether` checks it.
It wins back a part of the cost. The runs below were of a first form of it, which did not keep the batch's first message first.

**Attacked, and not broken.** The sort is stable, one actor's messages have one slice, and it is done before the request is written, whose answers are matched by place in the same list.
`TestSortedBatchesKeepOrderAndAnswers` sends backlogs of 2,000 to 100 actors, with rejections and 429s among them. Every message got its own answer and kept its order.

The clients of each set ran at the same time, on a core each. The machine was busy, so compare only within a set. Figures are the longest that an actor had no turn, and the longest wait of a message, in seconds. The recorder stops at about 72.

| Client | Set 1 | Set 2 | Set 3 |
| --- | --- | --- | --- |
| Whole lines, as at first | 40.9, 41.1 | 60.2, 60.4 | 50.8, 51.7 |
| Shares | 8.4, 71.6 | | 11.4, not done |
| **Shares, with each shard's together** | 10.4, 59.2: held | | 14.0, not done |
| That, and four messages a turn at least | 17.5, 48.0 | | |
| That, and turns of 4, 8 or 64 for a line that has waited under 5 s | | 19.8, not done; 17.3, 67.0; 19.8, 60.8 | |
| That, and turns of 16 while no line has waited for 4 s, and a refused line retries out of turn | | | 23.6, 62.5 |

In two more sets the machine was so starved that not even whole lines were done in time. There shares kept an actor waiting for 19.0 s, and 26.8 s with each shard's together in the worse set.
Turns of 8 or 64, while no line had waited for 5 s, kept one for 36 to 51 s.

**Dropped: every kind of longer turn.** They win back most of the rest, and each broke the limit of 15 s. We did not find out why an actor waits for several rounds under them.
A refusal costs its line a round, but to spare it that was not enough. So the drain is still slower than at first, by 1.4 times in set 1, and the bug stays open.

## Two neighbours

**One slow actor's backlog.** The time of its turns was taken for distance, so the sender paced it in many small requests, which could only wait for each other at the host.
Now a batch of one actor that takes over eight round trips does not count as distance, and that actor's next batch goes when none is out.
`TestBacklogOfOneActorGoesInOneGrowingBatchAtATime` allows 15 requests again, one at a time; without the fix it takes 20, up to 9 at once. The case in which the
node reports a queue is now a test of its own, with the limit of 62 that it had. The cost: if a link becomes eight times slower while just one actor has a backlog,
that goes one batch to a round trip, until some smaller or mixed batch is answered.

**A distant client.** An older client 800 ms away once waited for 18 s, and the present one had not been checked. `TestDistantClientResumesInTime` now does so, at 800 and
1,100 ms, with two nodes paused, all cut off, and one paused for good. No actor went without an answer for over 6.5 s in the run that we noted. It passes
without these fixes too. It runs in memory, with delay but no loss or narrow links, and does not bound the end of an actor's own backlog.

## After the fix for busy actors

[That fix](../../decisions/471-a-busy-actor-at-a-late-host.md) helps, and does not close this. In two rounds side by side on a busy machine, an actor waited 28.1 and 20.3 s before it, and 19.3 and 14.0 s after.
A run by itself had 22.7 s. The backlog took 30 to 35 s in all five.
