# A stranded shard changes its host four times

`split_changes_host_four_times`. **Open.** It gives no wrong answer, and no promise names a number. The split drills aim at three.

**How it shows.** `TestBugSplitChangesHostFourTimes` cuts three of seven nodes off for 20 s, in memory and with no load, and heals them. It does so eight times.
In 6 of 96 such cuts some shard changed its host four times, and in 2 of 160 on earlier code. So the test fails only sometimes, and overload is not the cause.

**Cause.** As the drills found it, and not traced again here: the side that has most of the shard's replicas takes it over, and one of those nodes passes it to the other
as its own lease lapses. The heal then brings a host, and later the preferred one. The second change is in vain, since the other node's lease is about to lapse too.

**Why it is not fixed.** A node whose lease lapses cannot tell whether it alone is cut off from most nodes, and then the handover is what gets the shard served again.
To put that off would trade time that is promised for a change of host that is not. We did not attempt it.

**The drills** had come to allow four. They allow three again, and so may miss that aim.
