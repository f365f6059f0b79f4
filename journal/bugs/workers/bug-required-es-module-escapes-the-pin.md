# What a required ES module imported escaped the pin

**Found by** an independent tester: `required_es_module_escapes_the_pin`.

**How it showed.** A replaced worker charged the next release's rates under the old build's name.

**Cause.** Those imports pass none of the hooks of Node.js 20, but the check took every pinned file for served.

**Fix.** The check compares each ES module's loaded text with the pin's, and the node refuses a worker that has the disk's.

**Test.** `TestCodeThatCannotBePinnedRunsInNoOtherRelease`: required ES modules.

**Cost.** Once such a file has changed, the node starts no workers until its restart.

**What is left.** No check sees a `require` after `serve` that passes the hooks in this way, or through a compiler.
