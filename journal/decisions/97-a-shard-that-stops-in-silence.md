# A shard that stops in silence

Two bugs had one look: a shard no longer did its work, while every node was alive and every disk well.

## Reads that waited for ever

**Problem.** With one replica, a shard that was read while it moved could go on taking sends and never answer a read again. In the test,
4 of 8 moved shards did so, in every run.

A read has a majority confirm the leadership, by Raft's ReadIndex. Readers share one request, and the next is sent when it is answered. As a shard
of one replica moves, it has two voters for a moment. Raft looks at a waiting request only when an answer to a heartbeat comes, and once the other
voter is removed none does. The request was never answered and never failed, and all later readers waited behind it.

**The wrong guess** was that Raft answers every ReadIndex unless the leadership ends. Its documentation says that one may be lost without notice.

**Why the tests missed it.** It takes a group that shrinks to one voter, and a read within the round trip in which that commits. The simulator's
shards have three or five replicas, and there the next heartbeat's answer always comes.

**Options.** Asking again at each change of membership would mend this case, and rest on our having found every way for a request to be lost.
Ending the lead after a time-out would drop the shard's actors for the sake of a read. We ask again whenever a request has been out for a whole tick
(100 ms). An answer to any of the copies will do, since each was sent after the last of its readers came. A read that is answered within a tick costs no more.

## Noticing

**Problem.** While [an oversized entry](96-one-chain-of-limits.md) held a shard up, `doctor` said that nothing was wrong. Each of its checks looked for
a cause that we knew, and its tests gave it those causes.

So one check now looks for the effect: 15 samples, a second apart, that find work waiting, with no progress between them. We planted four stalls
by losing chosen Raft messages of one shard, and tried each place to look alone:

| The stall | The leader's log | The host's appends |
| --- | --- | --- |
| An entry with turns never arrives | seen | seen |
| A new leader's first entry never arrives | seen | missed: there is no host |
| Its fence never arrives | seen | missed |
| Each host is deposed as it sends a turn | missed: elections and fences commit | seen |

**Choice.** Both. The count outlives a change of leader or host, since a stalled shard is often passed round. A node gossips how many it has,
so that any node's `status` and metrics show it, and tells the doctor which.

We did not have each host write a probe every few seconds. That would end the quiet of an idle cluster, and a small probe commits happily in the fourth case, when it comes before a turn.
Nor does a node act on a stall. It does not know the cause, and in the case that we had, a new leader only met the same mail again.

**On real processes,** we took the three limits out again and sent the long refusal. All three nodes reported the stall after 15.7 s, and `doctor` named
the shard and exited 1. After all were killed and started, another node led the shard, and it was reported 13.1 s after they were ready.

**Not covered.** A shard with no leader has no work waiting anywhere; the doctor's `hostless` tells of that. Reads that hang are not watched, as they commit nothing.
