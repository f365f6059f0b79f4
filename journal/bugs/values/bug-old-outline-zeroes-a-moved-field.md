# A client that outlived two deploys read 0 for a moved field

**Who found it.** An independent tester, as `old_outline_zeroes_a_moved_field`.

**How it showed.** Release 2 added `balance` beside `cents`, and release 3 dropped `cents`. A client that had read in between gave 0 for the rest of its life.

**The cause.** It kept any outline that had every member of an answer. Release 2's has both names, so `cents` passed for empty.

**The fix.** An outline counts only for the answers that had arrived when it was asked for, and is asked of the actor's host. Answers that come together share one request.

**Test.** `TestNoTypedReadZeroesAMovedField`.

**Cost.** A second request for each answer that has an unknown member and lacks a field. A client with the nodes' types makes none.

**What is left.** An answer does not name the release that showed it. While releases 2 and 3 run side by side, a load balancer or a failover can still pair an answer of the one with an outline of the other. To close that, hosts and receipts would have to carry the outline's hash.
