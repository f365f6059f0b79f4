# After a restore, an expired watch advised another that expired too

`expired_watch_gives_bad_advice`.

**Who found it.** One of our testers, by reading. A test of the gateway confirmed it.

**How it showed.** A watch whose next turn had outlived the retention was told to watch from the oldest position. If the shard had ever been recovered or restored, a client that did so got 410 again. No turn was skipped.

**The cause.** The advice is older than [the count of recoveries](bug-watch-without-a-token-skips-turns.md). A client says 0 for a position that it has not read, and a node refuses that.

**The fix.** On such a shard the error advises to read the state, or to read the history and go on with its last turn's token. The refusal stays, since a node cannot tell that position from one that was saved before the recovery.

**Test.** `TestBugExpiredWatchGivesBadAdvice`.

**Cost.** None. A program that goes on from the error's `position` alone still gets `expired` there.
