# A restarted archive forgot its keep

**Found by** an independent tester, as `archive_restart_shortens_its_keep`. After `archive stop` and `archive start`, pruning went by 7 days in place of 90.

**Cause.** Flags that were left out came from the table, which the stop had cleared.

**Fix.** They then come from the place's newest record.

**Test.** `TestStartChangeStopAndStartAgain`.

**Cost.** None.
