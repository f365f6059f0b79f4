# The command took an old node's word for `set` and `vouch --all`

`old_node_confirms_what_is_not_so`.

**Who found it.** An independent tester, on real processes.

**How it showed.** During an upgrade, `--url` named a node of 79a1140c. `set disks-never-restored false` succeeded while a member was down, and `vouch --all` covered a node that it had not listed. After an old folder was put back, 20 of 20 actors lacked an acknowledged turn.

**The cause.** The fixes of both bugs are in the node that is asked. The command printed an old node's 200 as success, and sent an unbound confirmation if the list had no `start`.

**The fix.** The withdrawal fails unless the node that answered speaks version 12, and says that it is recorded but not confirmed. `vouch --all` asks nothing if the list has no `start`, and names the two ways that are bound: an upgraded node, or a vouch at each node. `--yes` shows no list first, and works as before.

**Test.** `TestWithdrawalIsConfirmedOnlyByANodeThatAsksEveryMember` and `TestVouchConfirmsNothingThroughANodeThatCannotBindIt`.

**Cost.** Before any node is upgraded, the new command cannot confirm a withdrawal.
