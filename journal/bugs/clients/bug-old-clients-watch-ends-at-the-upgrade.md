# An old client's watch ended at the upgrade

`old_clients_watch_ends_at_the_upgrade`.

**Who found it.** An independent tester.

**How it showed.** On a cluster that had once been restored, a watch by the Python client of 379c13b or 4401034 ended with `expired`, having missed nothing.

**The cause.** Those clients resume by position alone. After a restore a position may mean another turn, so a node refuses it.

**The fix.** None in the code: to take a bare position would be a guess. The upgrade has a step instead, which is to give programs that watch a newer client first.

**Test.** None, since nothing has changed.

**Cost.** None.
