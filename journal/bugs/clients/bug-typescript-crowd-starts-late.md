# A TypeScript client's crowd of watches started late

`typescript_crowd_starts_late`. It came with [the pacing of crowds](bug-crowd-of-watches-fails-on-a-sound-cluster.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** Of 5,000 watches without a position, through one address 200 ms away, 902 failed, and the last of the rest started after 16 s.

**The cause.** Every question about where a watch starts waited for one of 64 places at its node, though each watch needs one answer, and then a connection of its own anyway.

**The fix.** Each watch asks its first node at once, as in Go and Python. Only spare questions take turns. All 5,000 now start, the last after 3.2 s.

With that alone, up to 64 of 3,000 failed beside a paused node on a busy machine. They were one round of spare questions, asked at the height of the burst, that all counted as silence.
So one that has had to wait gets a second turn, within the same 15 s. None then failed in four runs.

**Tests.** "no watch of a crowd waits to ask its first node", and "a spare question that has waited in a crowd has a second turn".

**Cost.** Only in a crowd. A watch whose first node is silent waits for a spare question: beside a paused node, the last of 3,000 saw its first turn after 12 to 15 s, against 11 s with all paced and 17 s in the last release, where 1,353 failed.
A crowd that asks about a stuck shard takes longer to fail.

**What is left.** `crowd_of_watches_fails_on_a_sound_cluster` was open again, until [entry 562](../../decisions/562-a-crowd-waits-for-its-own-process.md). On a machine with far more work than it could do, 4,833 of those 5,000 failed, as the process was too slow to hear their answers. The last release does likewise.
We tried giving a first question that fails in a crowd a paced second turn. On such a machine most then ran out of their 15 s instead.

Entry 343 has since made that rarer, and entry 361 found that it still happens.
