# A large answer never crossed a slow link

`large_answer_never_crosses_a_slow_link`.

**Who found it.** One of our testers.

**How it showed.** A state of 8 MB could not be read at 80 kB/s. Each attempt was cut off after 30 s.

**The cause.** The whole answer had one deadline.

**The fix.** The deadline is renewed for each MiB that has left.

**Test.** `TestBugLargeAnswerNeverCrossesASlowLink`.

**Cost.** A slow reader holds its answer's memory for longer, within its token's share. It could do that before by asking again.

**What is left.** Below about 35 kB/s, or somewhat more where the kernel frees its buffer in large steps, a reader is still given up as one that does not read.
