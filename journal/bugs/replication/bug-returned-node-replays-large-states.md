# A shard waited while a returned node replayed turns on large states

`returned_node_replays_large_states`.

**Who found it.** One of our testers.

**How it showed.** A node had missed 10,000 turns on states of 1 MB. Soon after its return the host died, and the shard committed nothing for 23 to 36 s, though one replica was up to date.

**The cause.** Such a turn is 200 bytes in the log, and a megabyte to apply. A follower fetched no more of the log until it had applied what it had. But a majority needs only its sync.

**The fix.** A replica that its group needs does not wait to apply the entries that were committed without it (`backlog` in `internal/replication/fetch.go`). For each new entry it must still apply an old one,
so its backlog does not grow, and a slow applier slows the shard as before. On real processes the wait is now 0.6 s.

The other way was to send a snapshot once replay is dearer. That needs the shard's size and the cost of each entry, and for a large shard both are slow.

**Test.** `TestBugReturnedNodeReplaysLargeStates`.

**Cost.** Until the backlog is applied, each commit may wait up to a tick of 100 ms more. No format changes.

**What is left.** The replay takes as long as it did, and the node counts as behind meanwhile.
