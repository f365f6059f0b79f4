# A watch from a bare position skipped turns after a recovery

`bare_watch_skips_turns`. It is what [the fix for our clients](../clients/bug-watch-without-a-token-skips-turns.md) left.

**Who found it.** One of our testers.

**How it showed.** A caller that named neither a token nor a count of recoveries went on from its position, though a forced recovery had given that to another turn.

**The cause.** A node cannot tell such a position from one that was read a moment ago, and took it for the second. The HTTP reference had come to say so, as if that were a rule.

**The fix.** A request without a count now counts as from before the first recovery. So it gets 410 on a shard that has had one, or a restore, and the error says what to name. The reference promises again that nothing is missed.
A count in the query now also holds when the request is resumed with `Last-Event-ID`.

**Test.** `TestBugBareWatchSkipsTurns`.

**Cost.** None on a shard that was never recovered or restored. On any other, for good, a sound watch from a bare position above 1 is refused too. That is `curl`, a client of version 7 until its watch has had a turn,
and one of version 6 whenever it reconnects. Upgrade those first, or hold the cluster at version 7: below 8 a bare position is taken as before, since some nodes may give out no count.

**Not taken.** To accept a position whose turn is older than the recovery. A restore can bring such a turn back, in place of one that the caller has seen.

That is also why a browser's bare id gets 410 on a restored cluster, even if its turn is in the backup. The cluster has the same bytes, and gets the same request, if the browser saw another history's turn at that position.
On real nodes a bare `1` was refused so, and the `1-64` that the restored cluster gave out was taken, as was `0`.
