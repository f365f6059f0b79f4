# A change of the table shuts out founders that restarted during init

`late_joiner_shuts_out_restarted_founders`. Open.

**Who found it.** An independent tester, on real processes.

**How it showed.** Two of five founders were killed during `init`, and a sixth node joined before they were back. They were refused, and 6 of 20 shards counted as lost. No turn was lost.

**The cause.** `wasFounder` gives a seat back only while the table has its first version. This is what is left of `restart_during_init_needs_forced_recovery`.

**The fix.** None was tried.

**Test.** `test/bugs/real/late_joiner_shuts_out_restarted_founders/run.py`, which is expected to fail.
