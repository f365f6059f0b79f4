# One slow actor held all of a service's slots

`slow_actor_holds_call_slots`

**How it showed.** An actor had 2,000 calls, whose sequels took 200 ms each. Another actor's call to the same service, which was idle, waited for minutes.

**The cause.** An attempt kept its place in `Limits.Concurrency` until its result had been through its actor's mailbox.

**The fix.** It gives the slot back once the result is in the mailbox. That alone would let a slow actor's results pile up in memory. So calls now go through [the lanes that timers have](../../decisions/48-slow-actors.md):
an actor has at most its share under way or waiting, the scan passes over the rest, and they stay on the disk. A waiting result counts against the node's memory, as a body does,
and large ones make the share smaller. Without that, 150 calls with results of 200 KiB took 1,896 attempts.

**Tests.** `TestBugSlowActorHoldsCallSlots`, `TestLargeResultsReachASlowActor`.

**Cost.** One actor has at most 256 attempts at a service at once, whatever `Concurrency` says. A result for which its mailbox has no room is dropped, and the service is asked again under the same key. The time is not measured.

**Attacked.** An independent reviewer gave three slow actors more calls than their lanes take, failed each call once, and killed every node in turn. Each had one key and one sequel (`TestCallsBeyondTheirLanesSurviveFailures`).
