# A log that was cut short was accepted in silence

`lone_node_forgets_its_tail`

**How it showed.** A cluster of one was stopped cleanly, and its newest segment cut short. It started without most of its 200
acknowledged payments, and said nothing.

**Cause.** Replay took any bad frame with nothing behind it for a torn write, and left the rest to peers.

**Fix.** The log now has two proofs of its own. Either condemns the disk, so a lone node refuses to start and others are rebuilt.

- A close records where the log ends, in the name of a file. Replay must reach that position.
- Each frame's header says how long its file was made. No crash leaves a segment shorter than that.

**Tests.** `TestBugLoneNodeForgetsItsTail`, `TestClosedLogLosesNothingInSilence` and `TestSegmentThatIsCutShortIsDamaged`.

**Cost.** One empty file and one fsync of the folder at each stop. The size takes unused bits of the header.

**Attacked.** A cluster of one lost power, and the last sectors of its log then read as blank. That looked like a write that never
happened, and it served 4 of 5 acknowledged payments. Now a node that is the whole cluster records the end of *every* frame in that
file's name, before it answers. The test is `TestLoneNodeMissesABlankTailAfterAPowerCut`. It costs such a node a rename and a second
fsync for each commit: a synced write of 1 KiB on ext4 took 0.51 to 0.54 ms, against 0.17 to 0.20. Larger clusters pay nothing.

**What is left.** In a larger cluster a blank tail after a crash is an old disk, which peers or [the page](bug-most-disks-old.md) show.
Logs that 4401034 wrote have none of these proofs.
