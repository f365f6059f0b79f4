# `calls settle` said that it had settled, at a node that cannot

`settle_at_an_old_node_says_done`.

**Who found it.** An independent tester.

**How it showed.** Asked at a node of 5002eb52, it exited 0, and sound calls went on being parked.

**The cause.** It took the absence of `calls_unsettled` for "settled already". Such a node never has that member.

**The fix.** It fails below cluster version 13.

**Test.** `TestOnlyKnownKeysOrTheOperatorsWordSettleTheBooks`.

**Cost.** None.
