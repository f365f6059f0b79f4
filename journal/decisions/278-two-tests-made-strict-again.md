# Two tests made strict again

[A review](246-a-review-of-the-tests-after-the-new-engine.md) left two tests weaker than they had been, and one tool unchecked.

**Failing timers.** `TestAMultitudeOfFailingTimersDelaysNoOtherType` has the old script's 200,000, due over 10 s and watched for a minute. It allows 1 s where that allowed 15. It runs on one host in virtual time, and takes 20 s.

**A needless demand for `--overwrite`.** The simulator's recoveries now fail on any such demand, and 12 seeds pass. The drawn stories cannot forbid it: a replica that began with a snapshot may have no entry in common with one that lags.
So at each demand they read both disks, and fail if the logs do have one.

Some demands had indeed been needless. Two replicas were level, but one had only the sum of its last entry, and `recover` compared entries. It now compares the logs' sums, also at an entry that the lagging one does not know to be committed.

Beyond the two stories that run by default, seeds 8 and 11 failed twice of twice before this change: one recovery did not end, and one shipment did not answer. We did not trace them.

**The runner of `make sabotage`** finds a safeguard's code loosely if its text is gone, and shares the control runs. A loose match in the wrong place would pass only if breaking that place failed the same test. When we looked, every safeguard matched exactly.
We found one real gap: two safeguards of one name would be broken together, and either's test would pass for both. There were none, and a test now says so.
