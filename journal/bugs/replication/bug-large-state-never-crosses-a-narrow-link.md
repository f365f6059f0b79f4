# A replica with a large state was never rebuilt over a narrow link

`large_state_never_crosses_a_narrow_link_in_a_snapshot`.

**Who found it.** One of our testers.

**How it showed.** A state of 6 MiB was to cross a link of 4 Mbit/s, which takes 13 s. The snapshot was begun again every 10 s, for ever. The shard served on two replicas. Version 7 has this bug too.
A test showed the same of a large entry in the log.

**The cause.** A snapshot's frame and a fetch each had 10 s, however large, and a row is never split.

**The fix.** The 10 s are for each 256 KiB: at both ends of a snapshot, for a follower's fetch, and for the leader's connection to take the answer.
A receiver also tells its sender when bytes have come, since the last ones may have left long before.

**Test.** `TestBugLargeStateNeverCrossesANarrowLink`, for both ways.

**Cost.** A slow transfer keeps its memory for as long as it moves, and other large ones to that node wait. Before, each attempt kept it for 10 s. The receiver's word needs cluster version 8. No format changed.

**What is left.** Below about 0.2 Mbit/s for one connection a transfer still counts as stuck, as a snapshot of small rows always has.
