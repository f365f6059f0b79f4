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

**What is left.** After a crash, sectors at the end of the log that read as blank look exactly like a write that never happened,
and so does a cut inside a segment's first frame. Only peers or [the page](bug-most-disks-old.md) can show those. Logs that 4401034 wrote have neither proof.
