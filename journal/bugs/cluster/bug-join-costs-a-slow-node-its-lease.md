# A join cost a node with a slow disk its lease

`join_costs_a_slow_node_its_lease`. Fixed.

**Who found it.** An independent tester.

**How it showed.** While one node of three had syncs of 4 s, a fourth joined. The slow one answered 503 `minority` for up to 4 s.

**The cause.** Since [a peer with a later roster counts for no lease](bug-old-roster-lets-a-minority-commit.md), the lease had to wait for the new roster, and got that only after its sync.

**The fix.** The lease gets a roster before its sync, and any that come meanwhile. A first try lacked the latter, and failed when nodes joined half a second apart.

**Test.** `TestASlowNodeKeepsItsLeaseThroughJoins`. The tester's script holds.

**Cost.** None.
