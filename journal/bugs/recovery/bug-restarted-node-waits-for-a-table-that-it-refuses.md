# A node that restarted waited for a table that it refused

`restarted_node_waits_for_a_table_that_it_refuses`. It broke P34. No turn was lost.

**Who found it.** One of our testers, in an attack on the second attempt at [the abandoned recovery](bug-abandoned-recovery-takes-the-cluster-back.md).
That attempt is undone, so the tester's script now fails sooner, as a case of that open bug. But real processes showed the same wait beside [a rival that has a seat on both sides](bug-rival-table-comes-by-a-node-with-two-seats.md).

**How it showed.** A node of another recovery ran, without a quorum. A node that restarted said that it was fetching the roster from that one. It went on saying so after that one was stopped, until it was restarted again.

**The cause.** A node does not trust its disk while a witness has a newer table, and it keeps what each witness has said. But it never takes a rival's table.

**The fix.** While the rival runs, the node says what that is, and to stop it. Once it is down, its word is passed over, as if it had been down all along.
The node does not serve sooner, since its own side may be the one to give up.

**Test.** `TestBugRestartedNodeWaitsForATableThatItRefuses`. On real processes the node now comes back by itself.

**Cost.** None.

**Limits.** By reading, a rival that stops after it has answered, and before its table was fetched, still holds the node until that is restarted.
