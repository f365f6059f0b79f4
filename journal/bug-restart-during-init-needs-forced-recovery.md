# A new cluster never served if most founders restarted during `init`

`restart_during_init_needs_forced_recovery`. It broke P8 and P34. There was no data yet to lose.

**Who found it.** One of our testers.

**How it showed.** Two of three nodes were killed after `init` had reserved them, and before they had saved the table. They started again, and no send got through. A second `init` got 409.

**The cause.** A disk draws a new identity at each start until it has enrolled. The table named identities that were gone, and one voter of three cannot admit their successors.
Nor could it give them up, since nothing told them from founders that had served, and whose volumes then failed to mount.

**The fix.** A store now saves the identity under which it is reserved. If it has another after a restart, that proves that the first never enrolled. The first member that runs asks for those proofs, and makes
the forced recovery by itself (`internal/directory/unenrolled.go`). It does so only if there is one for every member and voter that does not run, and no shard in the plan has an entry.

**Fixes that were not built.**

- *Take the saved identity up again.* A copy of the folder from then would later start as a member that has forgotten its votes. See [the attempts at the like bug](bug-second-node-dies-as-it-joins.md#what-is-left).
- *Have the first node enrol last,* and found afresh if no other has. That only moves the window to another pair of nodes.

**Test.** `TestBugRestartDuringInitNeedsForcedRecovery`, for five sizes, and `TestFoundersWithEmptyFoldersAreNotGivenUp`. The tester's script now ends with a send that gets through.

**Cost.** One more sync on each node during `init`, a new kind of row that earlier releases never read, and a new request, which they refuse. After such a start the cluster counts as recovered, with
[what that brings](bug-recovered-table-reuses-a-number.md), and some shards have fewer replicas until the restarted nodes have been given theirs.

**What is left.** An operator is still needed if a founder also lost its folder or runs an earlier release, and during a restore, which is begun again on empty folders.
