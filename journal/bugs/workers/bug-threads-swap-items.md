# A handler's threads got each other's items

**Found by** an independent tester: `python_threads_swap_items`.

**How it showed.** About half of the turns that read eight keys from a pool of threads swapped values, with 200.

**Cause.** Each thread sent its query and took the next frame, with no lock.

**Fix.** A turn's reads and effects take its lock, and a result repeats its query's number.

**Test.** `test_each_thread_reads_its_own_item` in `test_threads.py`.

**Cost.** One turn's reads go one at a time.
