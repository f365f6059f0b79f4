# A power cut just after a move left a shard without a leader for good

`kill_after_move_ends_shard`

**How it showed.** With `--replicas 1`, a shard's new node lost power as the move ended. All nodes were then up with their own disks, and the shard never
answered again. `status` called the cluster whole.

**Cause.** The leader reported the old replica's removal once it had applied that, and what is applied is not fsynced. The old node deleted its replica.
The leader came back counting it as one voter of two.

**Fix.** A leader fsyncs before it reports. And the old replica [stays, and votes](../recovery/bug-returning-node-deletes-last-copy.md), until every voter knows of its removal for good.

**Test.** `TestBugKillAfterMoveEndsShard`.

**Cost.** One fsync for each report, which is two or three for a move. Not measured.
