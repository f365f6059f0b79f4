# The only go-between could be removed

`removal_of_the_only_go_between_stops_all`.

**Who found it.** One of our testers.

**How it showed.** One node joined two pairs that could not reach each other. Its removal succeeded, and within 4 s nothing was served, until the link was mended.

**The cause.** A removal counted living nodes, and not their links. A removed node passes on no contacts for the lease.

**The fix.** No running node is removed while another says that it relies on a go-between. A node that is down can be removed as before.

**Test.** `TestBugRemovalOfTheOnlyGoBetweenStopsAll`.

**Cost.** Gossip does not say on whom a node relies, so harmless removals are refused then too. The error says to mend the link, or to stop the node first, which can be undone.
