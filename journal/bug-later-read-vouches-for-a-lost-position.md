# A later read vouches for a position that a recovery has lost

`later_read_vouches_for_a_lost_position`. **Open.** It breaks P59, and is what [the fix for watches](bug-watch-without-a-token-skips-turns.md) left.

**Who found it.** One of our testers.

**How it shows.** One part of a program reads an actor at position 8. A forced recovery loses turns 6 to 8, and three others take their place. Another part reads the actor through the same client, again at 8.
The first then watches from 9, and never sees the new turns.

**The cause.** A position is a bare number. The client remembers the count of recoveries of each read by its actor and position, so it cannot tell which of two reads a watch means.

**The fix left to try.** Let a watch take the read itself, which has the count, and stop remembering. To keep the lower of two counts would refuse the second reader too, and for as long as the actor stays there.

**Test.** `TestBugLaterReadVouchesForALostPosition`, expected to fail.
