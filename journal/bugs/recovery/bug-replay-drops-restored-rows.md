# A recovery's replay dropped the rows of a restore

`replay_drops_restored_rows`. It came with [the replay of a damaged disk's log](../replication/bug-damaged-log-is-not-replayed.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** A replica fell behind during a restore. Later a second disk had a bad block, and the third was lost. `keelhaul recover` said that it would forgo nothing, and all 45 shipments in the replayed slices were empty.

**The cause.** Those slices restart as a shard of their own, which applies the rest of the old shard's log. Turns of other slices are passed over one by one, but a page of a backup was rejected whole if it had any row of another slice.

**The fix.** A recovered replica that is still alone takes its own rows from such a page. That also serves a part which restarts from its own log, with pages not yet applied.
The other kinds of entry were read for the same mistake: trims, redactions and expiry each keep to the replica's own slices.

**Test.** `TestBugReplayDropsRestoredRows`.

**Cost.** None. A group with several replicas does as before, so releases cannot differ.
