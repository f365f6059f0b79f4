# A browser's watch ended during a rolling upgrade

`eventsource_ends_during_an_upgrade`.

**Who found it.** One of our testers.

**How it showed.** In a cluster that had once been restored, an `EventSource` that went from a new node to an old one got 400, and the other way 410. It does not reconnect after either.

**The cause.** [The fix for watches](bug-watch-without-a-token-skips-turns.md) put a count of recoveries into its ids, and asked for one, without waiting for the cluster version.

**The fix.** Both wait for version 8.

**Test.** `TestBugEventSourceEndsDuringAnUpgrade`.

**Cost.** In such a cluster, a page whose last id is from before the version rose gets 410 when it next reconnects, and must read again.
