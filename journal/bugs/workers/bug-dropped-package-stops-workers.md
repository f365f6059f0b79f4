# A package that a deploy removes leaves a Node.js node without new workers

`dropped_package_stops_workers`. It is open.

**Who found it.** An independent tester.

**How it showed.** An upgrade of i18next removed a package that the old version imports. Workers that were replaced before the node's restart failed with `ERR_MODULE_NOT_FOUND`, and every send got 503.

**The cause.** The pin's `resolve` hook pins only relative names. A bare one is resolved on the disk, though the pin has its source.

**What was tried.** No code. The second worker would have to record each import's URL and format, as it does for `require`. A deleted CommonJS package that an ES module imports needs more than that.

**Test.** `test/bugs/real/dropped_package_stops_workers`, which is expected to fail.
