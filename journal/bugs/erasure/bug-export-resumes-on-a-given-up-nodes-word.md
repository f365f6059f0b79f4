# An export resumed on the word of a node that was given up

`export_resumes_on_a_given_up_nodes_word`. Fixed.

**Who found it.** An independent tester.

**How it showed.** After a forced recovery, an export kept 620 lines of lost states.

**The cause.** It took the history from `/v1/cluster`, which a stopped node answers too, and the pages from another node.

**The fix.** It takes the cluster and the history from the pages.

**Test.** `TestAnExportSavesTheHistoryOfItsPages`.

**Cost.** Through a node of an earlier release, which names no history, an export always begins anew.
