# A slow neighbour made a look back too early

**Found by** an independent tester: `neighbours_make_a_look_back_too_early`.

**How it showed.** Beside a handler of 1.5 s and many turns of 60 ms, a prompt actor's position of a second ago was up to 1.5 s older. The fix of `look_back_counts_an_unsaved_turn` had brought that.

**Cause.** The short turns pushed the long one into a span, and every turn that began in a span counts as saved at its end.

**Fix.** A shard keeps its slow turns in six classes by length. A long one is blurred only once 64 of like length have followed it. A look back over so many, or over more than 512 spans, still errs on the early side.

**Test.** `TestASlowNeighbourMakesNoPromptTurnLookLate`.

**Cost.** At most 72 KiB a shard, where it was 12.
