# An empty node waited for a rival that could admit nobody

`newcomer_follows_a_rival_without_a_quorum`.

**Who found it.** One of our testers.

**How it showed.** A node of an abandoned recovery ran beside the cluster, without a quorum. An empty node that got its table was never admitted, although the cluster served.

**The cause.** A newcomer keeps the newest table that it has seen between its attempts, and the rival's had the higher version.

**The fix.** After a failed attempt it forgets a recovered table of which no quorum is alive, and picks a peer afresh.

**Test.** `TestBugNewcomerFollowsARivalWithoutAQuorum`.

**Cost.** While a recovered cluster has no quorum, a newcomer pulls its whole table up to twice a second. No format changes.
