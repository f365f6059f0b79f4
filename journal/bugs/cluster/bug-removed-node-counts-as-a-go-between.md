# A removed node passed for a go-between

`removed_node_counts_as_a_go_between`.

**Who found it.** One of our testers.

**How it showed.** Of four nodes one was removed and left running, and a link between two others was cut. `status --check` passed. When the third was stopped, nothing was served.

**The cause.** Any member of gossip was asked to be a go-between, or its spare. A removed one passes bytes on, but no contacts for the lease.

**The fix.** Only seated nodes are asked, once a node has a table. A go-between or a spare that loses its seat no longer counts, and is replaced.

**Test.** `TestBugRemovedNodeCountsAsAGoBetween`.

**Cost.** Two members that only a node without a seat joins get no new tunnel.

**A race that it showed.** A search that had ended could take the answer of a volunteer from the next, so a spare was found 10 s late. It now gives that back.
`TestGoBetweenThatDiesIsReplaced` failed so in 14 of 300 runs under the race detector, and since then in none of 600.
