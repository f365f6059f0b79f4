# 314. The release's changed tests, reviewed

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). Of the changes that it reviews, the tutorial's test came over, and again sees `dev` restart one node of three. The moves of packages did not.

A changed test must be as strict as before. A reviewer who wrote none of them read the changes to tests and safeguards from `79a1140c` to `72177999`, and those of [the last review](290-a-review-of-the-tests-after-rounds-and-parcels.md). **Two tests had become weaker.**

| What was lost | Now |
| --- | --- |
| `TestTutorial` no longer tried curl, a Go client in an outside module, the ids and bodies in `history`, or `status` turning healthy. | It tries them before the page stops its nodes, and passed in one run. It expects today's layout of `history`, with a refusal's reason last. |
| `TestBusyLeaderIsMissedSoonerThanAQuietOne` now lets both followers get the last entry. Its bounds assume that, but it no longer timed an election with a lagging follower. | `TestLaggingFollowerDelaysAnElectionByOneCandidate` has each follower lag in turn, and allows one more candidate's 200 ms. It passed 40 times of 40. |

Still narrower: the tutorial's package sees `dev` restart a killed node in a cluster of one, not three.

## Changes that stand

These verdicts come from reading. The pairs and the safeguards were not run again.

- **The pairs' oracle** demands a wait where it demanded a read, only from a converting release to the one before it, and only in the new form. A read there is a fault, so just one outcome still passes. Seed 631979 is an expected failure, not a skipped one.
- **`TestAuditStaysOutside`** exempts one moved package by its exact path, and checks that package's imports too. It imports nothing of ours.
- **The safeguards** that were quoted anew, or whose tests moved, break the same conditions. None was deleted.
- **The layers** let the moved chaos package import the examples, as it did before. They now forbid released code to import `test` or `bench`.
- **The test of the store's waits** yields between writes, with the same bounds.
- **The seal** rewrote only the unsealed `folder-v11.zip`, and changed no earlier checksum.
- The tests of deploys, settings, keys and hosting gained checks.
- The last review's edits add a store, a bound or work, and the two tests of forks share the stricter body. Replication's tests outside `inBothStores` now meet only the runs.

`TestBusyLeaderIsMissedSoonerThanAQuietOne` was changed again after this check. `synctest.Wait` had not mended it: 22 of 1,500 runs still took 1.3 s, which is one more candidate's turn.
It now waits 10 ms, so that both followers have the last entry, and none of 1,200 runs failed. Its limits are the same.
