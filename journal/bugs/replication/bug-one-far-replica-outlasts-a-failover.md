# One far replica can make a failover outlast 15 s

`one_far_replica_outlasts_a_failover`. **Open.** It is taken for a case of [`failover_outlasts_on_slow_links`](../cluster/bug-slow-links-stop-shards.md), and breaks P26. Nothing is lost.

**Who found it.** One of our testers.

**How it shows.** One node of five had a round trip of 1.1 s to the others, and another was paused. In 3 tries of 17, on a busy machine, some shards had no host for 16 to 30 s.

**The cause.** Not known. The tester suspects that a node's patience follows its round trip to a majority, so the near survivor has none for the far peer that it now needs.

**What is left to try.** Find the cause. We built no fix.

**Test.** That bug's expected failure has every link slow. This case has none of its own.
