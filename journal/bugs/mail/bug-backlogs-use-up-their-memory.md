# Slow receivers took all the memory for backlogs, and so slowed other mail

`backlogs_use_up_their_memory`, and `slow_receivers_delay_their_kind`, which was [fixed later](../../decisions/260-a-courier-for-each-kind-of-mail.md).

**How it showed.** [An earlier fix](bug-stranded-mail-throttles-others.md) had foreseen it. With 32 MiB for messages, 280 receivers each had 50 questions waiting, and took 5 s over one.
A burst of 2,000 messages of another kind, between sound actors, was not done after a minute. Alone it took 21 ms.

**Cause.** Each slow receiver got a backlog, and there was room for 204. Sound mail that lacked credit then got none, and was put off by a timer of 1.5 to 3 s, for one credit's worth each time.

**Fix.** A kind of mail, over all of a node's shards, gets no further backlog while less is free than a quarter of what it has. The burst takes 21 ms again.

**Test.** `TestBugBacklogsUseUpTheirMemory`. With the fix broken it can pass by luck, presumably when the burst gets the room of a backlog that has just ended. So `make sabotage` goes by `TestATopicLeavesRoomForOthersBacklogs`, which has no timing.

**Cost.** One kind can have four fifths as many backlogs as before, and the rest of its slow receivers go by the timer.

**What is left.** Sound mail of the same kind shares both the backlogs and the credit of the slow. A burst of 2,000 took 4.3 s, and one of 10,000 over 16 s (`TestBugSlowReceiversDelayTheirKind`).
The time depends on the order in which goroutines run, and lies near the test's 15 s: it showed the bug in 19 runs of 21. It was marked `always`, and failed a CI run by passing. It is now marked `sometimes`.
Each further kind that is so slow takes four fifths of the remaining room, so about four at once would still use it up; we did not run that.

**Tried, and not kept.** Three changes were built, and run against that test, which stops waiting at 16 s.

| Change | Runs over 15 s | The burst of 10,000 |
| --- | --- | --- |
| None | 4 of 4 | 15.3 s, or not done |
| Deferred mail is looked at after 50 ms, and not 3 s | 4 of 4 | not done |
| A backlog is charged 2 KiB, and not 8, so that four times as many fit | 2 of 4 | 15.0 s in those two |
| Slow receivers have credit of their own | 2 of 16 | of 12 that were timed: 0.3 to 0.6 s in nine, about 5.5 s in two, not done in one |

So the shared credit seems to matter more than the lack of backlogs. In the third, the relay remembered up to 1,024 receivers whose last delivery took over 250 ms, and charged their mail to other holders on the levels of topic and node.
Eight other tests of backlogs and slow receivers passed with it. But it does not end the bug. We suppose that this is because a receiver is known to be slow only once a delivery has ended, and takes the sound mail's credit until then; we did not trace it.
It also gives a kind two backlogs that mark routes for each other, and we did not show that those cannot pass one to and fro for ever. That could stop mail, where the bug only delays it. It is still the place to begin.

**Considered, and not tried.** Looking at the deferred mail whenever a receiver has credit again. With no backlog to say where its mail is, that reads all of the slow receivers' routes for every few pieces.

**Attacked.** 7,000 senders sent two messages each to 280 receivers that took 5 s over a delivery, with 32 MiB. All arrived once and in order, within 100 s. By reading, the new rule only refuses a backlog sooner,
so the bound on memory stands, and refused mail takes the timer that it took before.

**Left out of `make race`,** and checked by someone else. Under the race detector the test had not ended after eight minutes on a busy machine. It still runs in `make test`, and the tests of `backlog_test.go` run under the detector.

**The mark `sometimes`,** checked by someone else. The old mark was wrong: the unchanged test passed in 4 runs of 23. The change touches neither the test nor its limit, and the bug is still listed as open.
A failure for another reason still fails `make bugs`. All that is lost is that `make bugs` would not notice a fix by itself, so whoever tries one must run the test many times.
