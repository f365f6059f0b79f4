# A rebuild waits at a full disk, though other nodes have room

`rebuild_waits_at_a_full_disk`

**Open.** It gives no wrong answer. Shards stay a replica short until somebody makes room.

**How it showed.** It was left over from [holding turns back](bug-one-token-fills-the-disk.md). Of five nodes one died for good, and one had 64 MiB free. Ten minutes later shards still lacked a replica,
and the full node was refusing their copies every 30 s.

**Cause.** The planner does not look at room, and keeps to a target that refuses the copy.

**Test.** `TestBugRebuildWaitsAtAFullDisk`. It passes if that disk has room.

**Not tried.** Nodes gossip their room already, so the planner could pass over those that have none, and give up the moves to them.
