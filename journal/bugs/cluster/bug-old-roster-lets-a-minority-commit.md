# Two nodes of five committed, long after a cut

`old_roster_lets_a_minority_commit`, found by an independent tester: a node was paused while three grew to five. It woke on the smaller side of a cut, and acknowledged turns for 4 s. Nothing was lost or forked.

**Cause.** It still had the roster of three, so one peer's answer gave it a lease, which ran its term under the new roster too.
Quorums of successive rosters overlap only if their members go by those rosters. Here only the asker did.

**Fix.** An answer counts for no contact if it comes with a later table and another roster. It leads to that table, and the next answer counts.
Beats have always carried both facts, so the protocol is unchanged. The roster has its table's version with it, since a node stores a table a moment before its lease hears of that.

**Not taken.** Ending the lease when the new roster is adopted would leave the time until then.

**Test.** `TestPeersWithALaterRosterGiveNoLeaseUnderAnOldOne`.

**Cost.** A node that takes over some 3 s to fetch and save a changed roster loses its lease until it has.
