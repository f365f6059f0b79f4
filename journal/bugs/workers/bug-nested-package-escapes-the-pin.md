# A worker ran an old library with the next release's nested package

`nested_package_escapes_the_pin`.

**Who found it.** An independent tester.

**How it showed.** Both releases charged 100, and replaced workers charged 1,000.

**The cause.** The disk resolves bare names, and the check passed over any extra file under `node_modules`.

**The fix.** It passes over none that was written after the node's start.

**Test.** `TestASourceThatOnlyTheNextReleaseHasRunsInNoWorker`.

**Cost.** After such an installation a node starts no more workers until its restart. To record how every library's names resolve would avoid that, and was not built.
