# A worker in a regular expression outlived its node

**Found by** an independent tester: `spinning_worker_outlives_its_node`.

**How it showed.** It still computed 20 s after the node was killed.

**Cause.** The thread that was to end it needs the interpreter's lock, which `re` keeps.

**Fix.** On Linux the node asks the kernel to kill the worker's process group when descriptor 6 hangs up. That needs nothing from the worker, in any language.

**Test.** `TestAWorkerThatRunsNoThreadDoesNotOutliveItsNode`.

**Cost.** None. Other systems still depend on the thread.
