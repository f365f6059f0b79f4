# A replaced worker ran the next release

**Found by** an independent tester: `replaced_worker_runs_the_next_release`.

**How it showed.** A worker ended after the files had been replaced, and before its node's restart. Its successor charged tenfold under the old build's name, so the repair missed 14 of 24 turns.

**Cause.** Each worker loaded the files anew, and the node compared only its manifest with the first's.

**Fix.** [The node pins its code](../../decisions/611-a-node-pins-its-code.md) as it starts, and later workers load that. One that has loaded anything else takes neither steps nor calls.

**What failed on the way.** Where the pin does not reach, a worker loaded the new file, the test put the old one back, and the worker then hashed that. A file that has been written since a worker's launch now counts as changed.

**Tests.** `TestANodeRunsItsOwnReleaseUntilItRestarts`, `TestCodeThatCannotBePinnedRunsInNoOtherRelease` and `TestAWorkerWithOtherCodeTakesNeitherStepsNorCalls`.

**Cost.** A node's start loads the program once more, and each worker has a temporary file with its sources.
