# Shedding shards from a hot node

**Problem.** Hashing evens out actors, not traffic. In ten minutes at the target's load, the median node of 300 had committed
124,000 turns when the busiest had committed 315,000.

**Choice.** The planner is a pure function of the table, and that is what lets a new leader carry on. Feeding it live rates would end
that, and move shards with every ripple. So a shard's *heat* is a column of the table, and changes only by a factor of two or
more. A hot shard counts as several, and the search that already evens out hosting does the rest. Nothing is copied. Heat is
given only on a node a quarter busier than the mean, so a cluster whose hot shards happen to be spread is left alone.

**A wrong first try.** We moved a hot shard only where that lowered the busier node's load at once. A test with three hot shards
on one node ended with two still together: their replicas were full of cool shards, which nothing had a reason to move first.
Now hot shards are parted by heat alone, and the cool ones fill in around them.

**Measured.** `keelhaul drill hot --nodes 12`: a node with two actors at 200 events a second went from 11 shards to 1, after 51 s,
and got its share back when they fell quiet. No send waited more than 70 ms. At 300 nodes it did not bring p99 down, which
stayed above 100 ms. Followers sync a hot shard's entries too, and only hosting moves.

The drill has since run on 300 nodes too: from 14 shards to 1, with no wait over 101 ms.

**Nobody could see it.** The first drills of joining and draining under an uneven load missed their target for balance, by up to six shards, and neither the status nor a log
said why. Now `keelhaul status` calls a node hot. Five to nine of 32 were, and the others were within one shard of their mean. Under load the drill now lets a hot node host fewer, but no more.

Heat has since been replaced by [one rule for busy and for slow nodes](133-the-healthiest-replica-hosts.md).
