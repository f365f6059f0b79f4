# `archive lost` hid a gap

**Found by** an independent tester, as `archive_lost_hides_a_gap`. After an outage and an empty disk it listed 42 of 60 erasures, and exited 0.

**Cause.** It read only segments, and never noticed that a generation had begun.

**Fix.** That case now has no gap, as in `archive_lost_misses_what_a_move_skips`. Any that is left is named, with its slices and times, and the command exits 1.

**Test.** `TestAListWithAGapSaysWhere`.

**Cost.** `restore --at` a time before a gap needs `--later-erasures`. What was done within a gap is not listed from the next base.
