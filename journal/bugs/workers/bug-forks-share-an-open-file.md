# Python's workers shared the position in a file

**Found by** an independent tester: `forked_workers_share_an_open_file`.

**How it showed.** A module opened a table of tariffs, and handlers sought and read in it. Up to 569 of 200,000 turns saved another code's tariff.

**Cause.** Workers were forks of one template, and had its descriptors.

**Fix.** [No worker is a fork](../../decisions/612-no-worker-is-a-fork.md).

**Test.** `TestWorkersShareNothingThatTheirProgramHasLoaded`.

**Cost.** See that decision.
