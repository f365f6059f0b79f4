# Python's providers outran their concurrency

**Found by** an independent tester: `python_providers_outrun_their_concurrency`.

**How it showed.** A slow service had 84 requests open from a cluster that was limited to 6.

**Cause.** A plain function runs on a thread, which cannot be cancelled. Its attempt ended at the timeout, and nothing counted the thread.

**Fix.** The worker counts each service's threads, and passes over a call for which there is no place. That uses no attempt. If all the threads have outlasted their attempts, the last heeds no cancellation, so the node replaces the worker.

**Test.** `actor_tests/test_provider_threads.py`.

**Cost.** That replacement interrupts the other calls in the worker, which are made again.
