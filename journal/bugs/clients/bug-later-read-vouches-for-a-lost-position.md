# A later read vouched for a position that a recovery had lost

`later_read_vouches_for_a_lost_position`. It is what [the fix for watches](bug-watch-without-a-token-skips-turns.md) left.

**Who found it.** One of our testers.

**How it showed.** One part of a program read an actor at position 8. A forced recovery lost turns 6 to 8, and three others took their place. Another part read the actor through the same client, again at 8.
The first then watched from 9, and never saw the new turns.

**The cause.** A position is a bare number. The client remembered the count of recoveries of each read by its actor and position, and so guessed which read a watch meant.

**The fix.** That memory is gone from all three clients. A watch takes the read itself, which has the count: `WatchAfterRead` in Go, `watch(after=read)` in Python, and `watch({ after: read })` in TypeScript.

**Tests.** `TestBugLaterReadVouchesForALostPosition`, and "a watch says as of which recovery its position is" for Python and TypeScript.

**Cost.** None on a shard that was never recovered or restored. On any other, a program that watches from a read's position plus one gets `expired` each time, until it is changed to pass the read.

**Not taken.** To keep the lower of two counts. The position may also have come from another process, or from a read that has been forgotten.
