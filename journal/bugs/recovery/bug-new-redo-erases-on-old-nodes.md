# During an upgrade, `redo` erased without `--anyway`

`new_redo_erases_on_old_nodes`.

**Who found it.** An independent tester.

**How it showed.** With one node of three upgraded, `redo` erased the later fees of 21 accounts of 30.

**The cause.** The check is the host's, and a host of 0.1.0 makes none.

**The fix.** Below cluster version 14 the router refuses a redo without `anyway`. So does the command, which may be talking to an old node.

**Test.** `TestRedoKeepsItsConditionAndDestroysNoLaterTurn`, and `TestRedoNeedsTheOperatorsWordWhileANodeMayMakeNoCheck`.

**Cost.** A repair waits for the end of the upgrade, or lists its turns in `--anyway`.
