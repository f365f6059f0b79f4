# Replicas and elections

## Who notices that a leader is gone

Raft's own timer needs every follower of every group to tick and every leader to
send heartbeats several times a second. With 41 replicas a node, most of them idle,
that is the whole idle cost of a node. Gossip alone is cheaper, but takes about 3 s
at 300 nodes, and never notices a host that is cut off from only its replicas.

We first planned what CockroachDB once did: idle groups stop altogether, and a
protocol wakes them. Working through its cases (a leader that restarts between two
pings, a leader that steps down while its followers sleep, a timer that comes due
on a sleeping shard) kept adding messages. What we built has no such protocol:

- A quiet group beats twice a second. All of a node's groups beat in the same
  instant, so they share one packet a peer.
- A group that waits for something beats ten times a second.
- Followers never tick. They give up on a leader when its port is closed, when gossip
  has and a beat is missed, or after 1.5 s of silence. Until then they refuse every
  other candidate, so one follower's bad judgement changes nothing.
- Silence is counted in the node's own ticks, so one that wakes from a pause blames nobody.

Gossip still decides *who* hosts: campaigns go in the table's order among the nodes
that gossip calls willing, and a winner hands over to the first of them.

That node gets the shard only after two beats in which it has *applied* nearly the
whole log. Having the log is not enough: it would win, and then keep its clients
waiting while it applied the backlog before its fence.

## No replica without state

Raft libraries expect an empty replica to be created when the first message comes, and
filled by a snapshot through the same pipeline as appends. With asynchronous writes
that makes a snapshot race with both the log writer and the applier. And an empty
replica can vote.

Here a node without the replica says "missing", and the snapshot arrives outside
Raft. The old replica is stopped, its rows are replaced atomically, and a new one is
opened from the disk by the code that runs after every restart. Removal and forced
recovery take the same path. We had to restate one of Raft's rules by hand: a log
that holds the snapshot's last entry must be kept.

Raft's ids are small numbers that each group hands out once, not node identities.
Otherwise a shard that moves away and back would meet its own old votes.

## No central loop

The usual shape is a goroutine that owns all groups. Ours has a lock for each group:
whoever brings news runs Raft and passes the work to queues. That spares two
hand-offs on every commit and uses as many cores as there are busy groups. We did
not build the loop to compare.

## A mistake caught before it ran

A split first marked its entry applied and then, a moment later, ended the old
leadership. In between, a read could pass its barrier and be answered for an actor in
the upper half, which by then might have another host. Both now happen under one lock.
