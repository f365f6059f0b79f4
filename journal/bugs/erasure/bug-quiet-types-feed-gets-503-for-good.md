# A quiet type's reader got 503 for good from a sound cluster

`quiet_types_feed_gets_503_for_good`.

**Who found it.** An independent tester.

**How it showed.** With 1,024 shards and one node 20 ms away, every request got 503 once another type had taken a few turns. The simulator met it in about one run of 1,200.

**The cause.** A page gave up on the other shards 200 ms after one had news, even of another type, and counted them as failed. With no record it returned that failure, which has no cursor. The next request met the same news.

**The fix.** A page whose cursor has moved is returned, whatever passing failure it has met. That is decided in one place, `Feed.Read`. A shard that is left out has not failed, and is asked again while the page is empty.
The 200 ms count from the latest answer, so many shards are no reason to leave any out.

**Test.** `TestPageKeepsItsProgressPastOtherTypes`. Seeds 1641, 1687, 2991, 4341 and 1000392 of the simulator passed with the fix.

**Cost.** A page of many shards waits for all of them while answers keep coming, for half of its time-out at most.
