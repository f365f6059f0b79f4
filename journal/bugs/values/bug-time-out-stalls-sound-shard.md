# One caller's time-out stalled a sound shard for up to two seconds

`time_out_stalls_sound_shard`. It came with [the fix for a dead host](../clients/bug-dead-host-is-never-forgotten.md), and was in no release.

**How it showed.** A host answered one impatient caller late. All of that gateway's requests for the shard then waited up to 2 s, and so after each further time-out.

**The cause.** A time-out dropped the route, and also what the host had last said that it hosts. If the gateway was searching for any other shard of that node's,
its one probe was already there, and a node holds a probe for 2 s unless it has news. A sound host has none.

**The fix.** A time-out drops the route, but leaves the host's word. That is kept only while the host is being probed, and ends when a probe fails.

**Test.** `TestBugTimeOutStallsSoundShard`. Since decision 380 its freeze of 300 ms could move the sound shard, if the test had cut a follower off from the host.
So it takes two shards that share only the host. Asking `/placement` in each round did not help: that names the preferred host.
With the fix undone, all five rounds fail on each of 20 seeds.

**Cost.** Callers who allow less than a dial takes may be sent to a dead host until the probe that is under way has failed, which is at most 7 s. Not measured.

**Attacked.** An independent reviewer found that the test fails with the fix undone, and that those for a dead host still pass. Reading found no way for a host's word to outlast its probe.
