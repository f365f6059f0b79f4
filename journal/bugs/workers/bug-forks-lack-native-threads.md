# Python's workers lacked a library's threads

**Found by** an independent tester: `python_forks_without_its_native_threads`.

**How it showed.** A program used polars as it loaded. Once a node's first worker had ended, every turn overran there, and the node stayed ready.

**Cause.** The library forked unless Python knew of a second thread. A fork lacked polars' own, and waited for them.

**Fix.** [No worker is a fork](../../decisions/612-no-worker-is-a-fork.md).

**Test.** `TestWorkersShareNothingThatTheirProgramHasLoaded`.

**Cost.** See that decision.
