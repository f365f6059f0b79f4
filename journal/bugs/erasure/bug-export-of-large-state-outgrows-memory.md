# An export of large states took nodes past their memory

**Who found it.** An independent tester, as `export_of_large_state_outgrows_memory`.

**How it showed.** One reader got eight states whose JSON is 45 MiB, from the feed and by `export`. Nodes of 256 MiB peaked at up to 342.

**The cause.** Profiles showed four copies of one state's JSON on its host, and two on the node that passed it on. A page claimed workspace only once it was made. And the feed asked every shard for such a state at once, to keep one.

**The fix.**

- A state that may fill a page comes only at a page's start, and claims its workspace before it is shown, as a read does.
- Of the shards that a page asks, only the first may give such a state. They take turns to be first.
- Text is escaped in pieces, a large value is checked instead of formatted again, and a large answer is decoded in place. That leaves two copies on the host, and one on the other node.

**A failed attempt.** With all of an answer decoded in place, the feed's remembered bounds kept every such answer alive, and a node reached 445 MiB. Only the JSON stays in place.

**Tests.** `TestLargeStateHasAPageToItselfAndIsShownOnlyWithRoom`, `TestLargeStatesOfManyShardsAreMadeOneAtATimeAndInTurn`, `TestLargeStateIsCopiedOnceAndStillChecked`, `TestLongTextIsShownAsTheLibraryWouldInOneCopy`. The tester's script held in 3 runs of 3, at 232 MiB or less.

**Cost.** A field in the feed's requests between nodes, from cluster version 12. Such a state is read from the disk twice, and a text of over 64 KiB that needs escapes is escaped twice.
