# 440. Holding and pacing one service

## The problem

In a trial, a release charged tenfold for ten minutes, and only another deploy could stop its debits. Month-end sent a
provider 1,372 requests in one second, and the release of held calls 3,105. `Limits` bounded only each node's concurrency.

## The hold

The table keeps, for each service that was ever held, the dates at which its holds began and ended. A host joins those
with the dates of the hold that follows a restore, and hands the result to the code that was there. So no row changes,
deadlines stop under either hold, and time under both counts once.

- The two holds stay apart in one respect. A restore's makes a call a possible repeat, and parks unnamed calls of mail.
  An operator's has lost no turns, so it does neither. Reusing `CallHold.Held` everywhere would have parked them all.
- A restore's hold stops the whole agenda of deadlines. One service's cannot, since that agenda is shared. Trying each
  passed deadline again every second would cost a job a second for each held call. The host notes the earliest in each
  slice instead, and goes back after the release.
- A release names its hold by its date, so one that is delayed or repeated never ends a later hold.
- The command returns when every member that gossip shows alive has saved the table. A node that is cut off learns with
  its next table. Nothing proves that it does so before it hosts again. `TestNodeThatMissedTheHoldMakesNoCall` and eight
  simulated runs under faults saw no call leave, but real processes did: see 455. Waiting for dead members too would make the command fail when it is most needed.
- A backup carries the holds. An older command's dropped them, until [a trial](455-trying-the-repair-of-a-bad-release.md) had it refused.

## The rate

| Design | Why not |
| --- | --- |
| Each host takes its share, with no messages | One actor's backlog gets 1/N of the rate. With 300 nodes and 10 a second, either all may call at once, or a lone call waits 15 s. It serves only until the cluster's version has risen. |
| The directory's leader, or a shard's host, keeps the schedule | One group without a majority would stop every shard's calls. |
| **A keeper that gossip chooses** | Two keepers may overlap while views differ. The manual says so. |

Only the last was built; the others are argued. A node reserves a stretch of the schedule, of at most 25 ms, and drops a
permit that it could not use within 50 ms. Permits are spaced for 1.05 s, so no second has more than the rate, at the price of 5% of it.
In virtual time, 500 calls at 50 a second leave within 13 s whether three nodes make them or one actor.

The slot comes before the permit: otherwise slots that came free together would let out a burst. The permit comes before
the call is claimed, so a call that waits can still be cancelled or time out.

## Retry-After

It delays one call, by the due time that a failed attempt saves anyway, so it outlasts a failover and needs no new format.
To pause the whole service on one answer would be a guess about the provider's limits.
