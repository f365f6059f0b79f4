# A large entry on a narrow link stopped other shards

`narrow_fetch_stops_other_shards`.

**Who found it.** One of our testers.

**How it showed.** With one node stopped, a shard waited 34 to 69 s for a replica that was fetching 3.9 MB of another shard at 1 Mbit/s. [Our fix](../replication/bug-large-state-never-crosses-a-narrow-link.md) caused it, and no release has it.

**The cause.** All that a node fetches or receives in snapshots shared one pool of memory, and a slow transfer could now keep the whole of it for minutes.

**The fix.** One peer has at most two thirds of that pool. At first it had one third, which a tester showed to slow catching up (`one_leader_gets_a_third_of_the_fetches`, `TestBugOneLeaderGetsAThirdOfTheFetches`).

**Test.** `TestBugNarrowFetchStopsOtherShards`.

**Cost.** Three entries that are larger than a third of it may be in memory at once, where one was. A node that catches up from one leader has two thirds of the memory for it. That let [two slow leaders take all](../replication/bug-two-slow-leaders-take-all-fetches.md).
