# Interruptions slow a Python client

`interruptions_slow_a_python_client`. **Fixed.** It broke P78. Nothing is lost, and it was far worse before [the fix for interrupted sends](bug-interrupted-python-send-hangs.md).

**Who found it.** One of our testers.

**How it shows.** After 16,000 sends had been ended by `gevent.Timeout`, a lone send took 15 ms and not 2.5. Meanwhile some other greenlets' sends failed with "Semaphore released too many times".

**The cause.** By reading: under gevent an exception can also come while a lock is awaited. A batch then stays counted as under way, or a lock is released that was not held.

**The fix.** The batches under way are a set, so an interrupted one can be taken out again. And no send waits on a `Condition`, which may be interrupted as it takes its lock back. Each has a queue, and waits outside the lock.

**The check.** 200 greenlets made 16,000 sends to a real node, each under a `gevent.Timeout` of up to 30 ms, beside 20 greenlets without one. There were two runs of each.

| | Sends that failed wrongly | A lone send afterwards, ms |
| --- | --- | --- |
| Before | 215, 14 | 9.6, 2.7 |
| After | 0, 0 | 1.5, 1.4 |

**Test.** `test_a_batch_that_is_interrupted_as_it_ends_delays_no_later_one`. It shows the count. No test runs gevent itself.
