# A watch whose last turn had outlived the retention skipped turns after a recovery

`watch_from_a_lost_position_still_skips`.

**Who found it.** One of our testers.

**How it showed.** A watcher saved position 8 with its token. A recovery lost turns 6 to 8. It came back when the new turn 8 was no longer kept, and went on with turn 9.

**The cause.** With a token, the count of recoveries was passed over, even when there was no turn to compare the token with.

**The fix.** In that case the count decides, or the token's own if that is higher. The same tester's other case has [a file of its own](bug-later-read-vouches-for-a-lost-position.md).

**Test.** `TestBugWatchFromALostPositionStillSkips`.

**Cost.** Such a watch gets `expired` even if its turn was not lost.
