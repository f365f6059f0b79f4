# The deploy that upgraded to version 12 checked no index

**Who found it.** An independent tester, as `upgrade_checks_no_index`.

**How it showed.** An index's function changed under one version in that deploy. A minute later a query found 23 of 60 actors.

**The cause.** Only a fence began [the check](bug-changed-index-keeps-old-values.md), and only at version 12. Most shards had their hosts before the version rose.

**The fix.** Such a host waits for the version, and then begins the check.

**Test.** None is left. No node runs at cluster version 11 now, so [each fence opens the check itself](../../decisions/328-an-index-answers-once-it-is-checked.md).

**Cost.** The upgrade reads every indexed state, as any later deploy does.
