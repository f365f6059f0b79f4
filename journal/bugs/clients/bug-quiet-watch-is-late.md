# A quiet watch's comment came after its time-out

`quiet_watch_is_late`

**How it showed.** A watch promises a comment at least once in each `Keelhaul-Timeout-Ms`, and a longer silence means a dead node. While the actor's host was out of reach
each silence was 100 ms longer than that, so a client that believed the page gave up a living node. No turn was missed.

**Cause.** The gateway gave an attempt the whole time-out, and paused for 100 ms after its failure before it wrote the comment.

**Fix.** An attempt ends 200 ms before the silence must (`watchMargin` in `internal/gateway/watch.go`): 100 for the pause, and 100 for the way to the client.

**Test.** `TestBugQuietWatchIsLate`. On real processes, with the other two nodes paused and a time-out of 1 s, the silences went from 1.1 s to 0.9 s.

**Cost.** A quiet watcher asks its host more often: by a quarter at the shortest time-out of 1 s, and by 2% at 10 s.

**Attacked.** By reading only. An attempt that is cut short moves no position, so no turn is missed. At a time-out of 1 s the host's answer now has 200 ms for the way back, where it had 250.
