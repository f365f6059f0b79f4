# After a heal, the last actors waited for nearly all of a client's backlog

**Partly fixed, and still open.** No actor now waits for the others' backlogs, but the first case still fails on a crowded machine, for another reason.

## How it showed

[heal_with_backlog.sh](../test/bugs/real/heal_with_backlog.sh) has three nodes share one core, and cuts them off from each other for 50 s, while a Go client
takes 3,000 events a second for 5,000 actors. After the heal, some actors took none of their messages for 21 to 24 s. No answer was wrong.

## Cause

Lines took turns at the sender, but a turn took all that a line had. The last actor waited for every message of all the others.

## Fix

A turn is an equal share of four windows, and one message at least (`takeInTurn` in [sender.go](../client/sender.go)). Order and ids are the line's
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

**A large backlog on starved nodes takes longer to drain: about 1.7 times as long above, and 2.6 times [on quiet cores](155-the-promises-checked-after-the-fixes.md).** We suppose that a host does less in a given time when
each actor's messages come singly, but did not profile it. If so, a client that is offered more than the hosts can take in that way falls behind
where it once caught up. A backlog of few actors still goes in large shares.

A far client's slow start is slower, as fewer messages pass the window as reserved ones. In [the model](../client/testdata/heal), the first step's goodput
200 ms away falls from 32% to 25%. For five clients 800 ms away, the mean of all seven steps falls from 43% to 39%.

## Tried, and dropped

A longer round for lines that have had an answer, so that their messages go several at once. With a round meant to take 6 s, the backlog took 57.1 s and an actor
waited for 16.4 s. With 12 s, those were 55.5 s and 43.8 s. That gives up the promise for little. A profile of the nodes during the drain is the next step.

## Two neighbours

**One slow actor's backlog.** The time of its turns was taken for distance, so the sender paced it in many small requests, which could only wait for each other at the host.
Now a batch of one actor that takes over eight round trips does not count as distance, and that actor's next batch goes when none is out.
`TestBacklogOfOneActorGoesInOneGrowingBatchAtATime` allows 15 requests again, one at a time; without the fix it takes 20, up to 9 at once. The case in which the
node reports a queue is now a test of its own, with the limit of 62 that it had. The cost: if a link becomes eight times slower while just one actor has a backlog,
that goes one batch to a round trip, until some smaller or mixed batch is answered.

**A distant client.** An older client 800 ms away once waited for 18 s, and the present one had not been checked. `TestDistantClientResumesInTime` now does so, at 800 and
1,100 ms, with two nodes paused, all cut off, and one paused for good. No actor went without an answer for over 6.5 s in the run that we noted. It passes
without these fixes too. It runs in memory, with delay but no loss or narrow links, and does not bound the end of an actor's own backlog.
