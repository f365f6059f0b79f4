# A watch from a bare position skips turns after a recovery

`bare_watch_skips_turns`. **Open.** It breaks P59, and is what [the fix for our clients](bug-watch-without-a-token-skips-turns.md) left.

**Who found it.** One of our testers.

**How it shows.** A caller that names neither a token nor a count of recoveries goes on from its position, though a forced recovery has given that to another turn.

**The cause.** A node cannot tell such a position from one that was read a moment ago.

**The fix left to try.** Refuse it on a shard that was ever recovered or restored. That would also end every sound watch of an earlier client there, which is why it was not done.

**Test.** `TestBugBareWatchSkipsTurns`, expected to fail.
