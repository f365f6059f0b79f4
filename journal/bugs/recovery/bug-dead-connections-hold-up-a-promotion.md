# Dead connections held up a promotion

**Found by** an independent tester, as `dead_connections_hold_up_a_promotion`. It took 46 s after a firewall had forgotten the nodes' connections.

**Cause.** Each request took another dead connection from the pool, and waited for its whole time.

**Fix.** A request that runs out of time closes the idle connections.

**Test.** Only the tester's script.

**Cost.** The first such request still takes its 15 s.
