# A Python package that the next release installed ran under the old build's name

`installed_plugin_escapes_the_pin`.

**Who found it.** An independent tester.

**How it showed.** A program found its rules by entry points, and replaced workers ran one more.

**The cause.** The check passed over any installed module that the pin lacked, for the sake of libraries that import in a thread.

**The fix.** It passes over none that was written after the node's start. The listing in which entry points are found is pinned too.

**Test.** `TestASourceThatOnlyTheNextReleaseHasRunsInNoWorker`.

**Cost.** A node whose program imports such a package if it can starts no more workers until its restart.
