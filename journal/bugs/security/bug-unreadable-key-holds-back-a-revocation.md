# A node that could not open its cluster.key took up no revocation

`unreadable_key_holds_back_a_revocation`

**Who found it.** An independent tester.

**How it showed.** With one node's `cluster.key` missing, a revoked token went on sending there.

**The cause.** The reading of the folder stopped at the first file that failed, before the step that withdraws tokens.

**The fix.** Both files are read, and a sound `tokens.json` withdraws tokens whatever else fails.

**Test.** `TestAKeyThatCannotBeReadHoldsBackNoRevocation`.

**Cost.** None.
