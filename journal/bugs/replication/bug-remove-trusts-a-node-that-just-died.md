# A removal trusted a node that had just died

`remove_trusts_a_node_that_just_died`

**Who found it.** One of our testers.

**How it showed.** A dead node was removed one second after a second had died. A shard that they shared had no majority, and the removed disk could no longer give it one.

**The cause.** The removal went by gossip, which takes seconds to give up on a node.

**The fix.** The leader first calls the other members, as it did for an admission, and counts those that answer.

**What is left.** A node can still die just after the removal.

**Test.** `TestBugRemoveTrustsANodeThatJustDied`.

**Cost.** A removal can take 2 s longer. Behind a cut between the leader and a node that is needed, it is refused until it has been tried for 15 s.
