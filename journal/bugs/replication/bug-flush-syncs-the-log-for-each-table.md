# A flush on a slow disk took two syncs of the log for each of its tables

`flush_syncs_the_log_for_each_table`.

**Who found it.** The simulator, with seed 9,000,004. We have not shown it on real processes.

**How it showed.** With syncs of 0.45 s a flush took 4 to 6 s, and ended only because the log had reached its limit and stopped all writes. Actors that needed that node waited for over 15 s.

**The cause.** A flush may hold only what the log has synced, so the log was synced as a table was created: each table, of some twenty. Under load there is always something new to sync, none of which is in the flush.

**The fix.** Only a flush's first table syncs the log. Its write buffers are closed by then, so that covers all of them.

**Tests.** `TestBugFlushSyncsTheLogForEachTable` took 20 s of virtual time without the fix. `TestFlushHoldsOnlyWhatTheLogHasSynced` guards the rule, also against a flush that counts on the last one's sync.
We played the seed's scenario in 16 courses, by giving the scheduler other random numbers. Before, 7 failed, with waits of up to 21 s. Now none does, nor any of 20 more, and the longest waits are 6 to 13.5 s. The seed is in `make sim` again.

**Cost.** None that we know of. No format changed.
