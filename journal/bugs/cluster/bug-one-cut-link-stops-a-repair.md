# One cut link stopped a repair, or a drain

`one_cut_link_stops_a_repair` and `one_cut_link_stops_drain_and_repair`.

**Who found it.** One of our testers.

**How it showed.** With the link between two of six nodes cut, 7 of a dead node's 22 replicas were never rebuilt, and a drain stood at 3 to 5 replicas. Both ended as soon as the link was mended.

**The cause.** There were two. A shard's leader reported a move to the directory's leader only directly, so behind the cut the table never learnt of it. And the planner could choose the far end of the link as a newcomer, which only the shard's leader can feed.

**The fix.** If a replica of the directory cannot be called, those that can are asked to pass on a report, or an operator's drain or removal.
A leader that has had no word for 8 s from a newcomer that gossip shows alive hands the shard to another voter, which ends the move. It declines the shard for 30 s, and for twice as long each time that this recurs.
If no voter is left to try, as with one replica, the leader reports the newcomer. For five minutes the planner then treats that node, for that shard, like one whose disk is full, and chooses another if one is as safe.

**Test.** `TestBugOneCutLinkStopsDrainAndRepair`, and `TestMoveThatNoVoterCanFeedGoesElsewhere`. On real processes the repair took 17 s, and the drain 2 s.

**Cost.** Such a move takes 8 s longer, and changes the shard's host twice more. Requests to the directory have two new fields, from cluster version 7.

**What was left** has been fixed since: [a replica got no entries](bug-cut-link-starves-a-replica.md) while the other end of its cut link led the shard.
