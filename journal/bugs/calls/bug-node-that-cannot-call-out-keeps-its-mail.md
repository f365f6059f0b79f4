# A node that could not call out kept its shards, and their mail

`node_that_cannot_call_out_keeps_its_mail`.

**Who found it.** One of our testers.

**How it showed.** A firewall dropped the connections that one node opened, and let in those of others. The node went on hosting, and none of its actors' mail left it.

**The cause.** Raft's messages ride on connections that peers have dialled, so it kept its quorums. Calls do not. Nodes try whether they can call each other, but a round in which every trial failed was thrown away, lest a fault of the whole network move shards.

**The fix.** After two such rounds in a row a node declines shards. After 6 s of them it hands its own to followers that do not decline. If the whole network is at fault all do, and nothing moves.
A round that follows a failed one includes the last peer that passed, so a node that reaches only its own zone does not take itself for isolated.

**Test.** `TestBugNodeThatCannotCallOutKeepsItsMail`. On real processes the letter was applied after 4.5 s.

**Cost.** A node whose trials have all just failed, as in a short cut, gets its shards back some 10 s later than it did.

**What was left** has been fixed since: the node [could not forward requests](bug-node-that-cannot-call-out-forwards-nothing.md), and nodes that could call only each other [kept their mail](../cluster/bug-zone-that-cannot-call-out-keeps-its-mail.md).
