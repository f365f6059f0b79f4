# A removed node passed for a go-between

`removed_node_counts_as_a_go_between`.

**Who found it.** One of our testers.

**How it showed.** Of four nodes one was removed and left running, and a link between two others was cut. `status --check` passed. When the third was stopped, nothing was served.

**The cause.** Any member of gossip was asked to be a go-between, or its spare. A removed one passes bytes on, but no contacts for the lease.

**The fix.** Only seated nodes are asked, once a node has a table. A go-between or a spare that loses its seat no longer counts, and is replaced.

**Test.** `TestBugRemovedNodeCountsAsAGoBetween`.

**Cost.** Two members that only a node without a seat joins get no new tunnel.
