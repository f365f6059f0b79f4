# Interruptions slow a Python client

`interruptions_slow_a_python_client`. **Open.** It breaks P78. Nothing is lost, and it was far worse before [the fix for interrupted sends](bug-interrupted-python-send-hangs.md).

**Who found it.** One of our testers.

**How it shows.** After 16,000 sends had been ended by `gevent.Timeout`, a lone send took 15 ms and not 2.5. Meanwhile some other greenlets' sends failed with "Semaphore released too many times".

**The cause.** By reading: under gevent an exception can also come while a lock is awaited. A batch then stays counted as under way, or a lock is released that was not held.

**What is left to try.** Keep those batches in a set, which `_disband` also clears. We built no fix.

**Test.** [A script](../test/bugs/real/interruptions_slow_a_python_client/run.py) that is expected to fail. It shows the count, with no gevent and no cluster, and not the error.
