# Thirty minutes at full CPU

Three nodes shared two cores, with 1 GiB each, 32 shards and three minutes' retention, and 8,192 sends always waiting.

## The first run lasted nine minutes

- **A node exited** as it was handed a shard: "requested index is unavailable due to compaction". We truncated the log up to what
  we had applied. Raft hears of a batch only when all of it is applied, and a candidate reads the log from where Raft thinks it is.
  It takes an applier slow enough to be caught halfway, and in the simulator applying takes no time.
- **Gossip gave a living node up**, and there were 29 hand-overs. Most likely its goroutines were waiting behind the clients' ([82](82-overload.md)).

## What counts as limping

A leader hands over when its followers trail its own disk ([12](12-neither-dead-nor-well.md)). That took two things for a bad link.

- **Followers with slow disks.** Handing over to one cannot help. A heartbeat now carries the leader's tick and its answer repeats it,
  which times the link without a sync, and a leader limps only if that is late too.
- **A replica that was away.** While the leader looks for the end of its log, or copies to it, it answers but acknowledges nothing.
  After one snapshot it was kept from leading for 10.75 s. This was also `TestChurn`'s seed 350: 0.9 s of probing after a
  heal earned 3.6 s of distrust. Now only a replica that is being streamed to is scored. The seed passed 60 times of 60, and so did all 400.

Neither changed the case that the rule is for: under 25% loss for a minute, the lossy node led for 2.1 s on average before, and 2.3 s after (40 runs each).

## The second run

It had those fixes and the first turnstile. Nobody was taken for dead, and 11.2 million events were all right. The sweep kept up:
the three data folders stayed between 3.2 and 5.3 GB. **Speed did not hold, nor did the hosts stay put.**

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Events a second | 11,300 | 6,600 | 4,300 | 4,500 | 5,500 | 5,000 |

Part of the fall is honest work that an empty store does not have: compaction took a third of the CPU and the sweep 13%. The rest is
a trap. Go shares a busy processor out by goroutine, so on one node the single compaction got 5% while 32 appliers got 38%. Its
reads came to need 18 tables where the others' needed 4, which made its sweeps dearer, which starved the compaction further. The other two
commit without waiting for it to apply, so nothing slowed down for it. From the eleventh minute its shards were taken from it and given back, some 375 changes of host in all.

We tried letting only half of the processors sweep at once. That run held about 10,000 a second for ten minutes with no change of host,
but it also had 8 shards for 32, and reads there still came to need 32 tables. It proves nothing, so the change is not kept. What is missing
is a way for a replica's debt, in applying and compacting, to slow its leaders down.

## The third run: debt slows the door

On the tree of [89](89-a-full-store.md), with 8 shards, the trap was still there. After seven minutes two nodes' reads needed 33 to 46 tables and
rising, and we stopped the run.

We thought of having followers report their debt, so that leaders could slow down for them. But then one slow disk would slow every shard that it has a
replica of, and that is just what a majority is there to prevent. So each node heeds only its own. While more than 16 flushes wait, its
[turnstile](82-overload.md) rests between rounds, for longer as the debt grows. On a small cluster its clients' work is also its peers' work, and on a large one the
rest is too short to touch a node's usual load.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Events a second | 15,800 | 9,100 | 8,200 | 8,200 | 7,600 | 8,300 |

Reads never needed more than 27 tables, nobody was taken for dead, one shard changed host once, and every answer was right. The rate still halves, as the store
goes from empty to compacting and sweeping, but from the tenth minute on it is level. This is one run, on a busy machine, and the filters and the tree changed too.
With 8,192 sends always waiting the tail is long: p99 was 8.7 s, and the longest wait 42 s.
