# An export through a node of the last release mixed two histories

`export_through_an_old_node_mixes_two_histories`. Fixed.

**Who found it.** An independent tester.

**How it showed.** An export ran through a forced recovery and exited 0, with 880 states that were lost beside 2,120 that were kept.

**The cause.** Such a node's pages name no history, and [the comparison](bug-export-mixes-two-histories.md) passed them.

**The fix.** After a page that names none, the command asks the same address for `/v1/cluster`, and compares the history in that. A page for which it gets no answer counts as unread. `list` and `send-all` pass the same place.

**Test.** `TestAnExportThroughAnEarlierReleaseKeepsToOneHistory`.

**Cost.** One more request for each page from such a node.
