# A leader did not count its answers to fetches

`fetch_answers_outgrow_memory`

**How it showed.** [Journal 106](../../decisions/106-the-follower-decides.md) listed it as not done. In a test, six followers asked for a large entry and stopped, and the leader kept a copy for each.
A node of a large cluster has dozens of followers.

**Cause.** An answer was counted while it was read from the disk, and not in the connection's queue. There only the followers' own memory bounded it.

**Fix.** An answer has room in a pool from before it is read until it has been written. One follower gets at most a third of the pool, and a larger answer counts as that.
So the leader holds the pool's size or three entries, and two followers that are slow or have stopped delay nobody else.
A connection that has not taken an answer in 10 s, by when its follower has given up, is broken, so the room always comes back.

**Tests.** `TestBugFetchAnswersOutgrowMemory`, `TestFollowersThatStopDoNotKeepTheRoomForAnswers` and `TestTheRoomForAnswersIsTakenBackFromFollowersThatStop`.

**Cost.** If three followers stop in the middle of large fetches from one node, its other fetches wait for up to 10 s, and so do the turns that need them.
The pool is half of what snapshots being sent used to have.

**Attacked.** By reading only. An answer's room comes back once, whether it is written, refused, or queued on a connection that closes, and nothing renews the deadline that breaks a connection.
