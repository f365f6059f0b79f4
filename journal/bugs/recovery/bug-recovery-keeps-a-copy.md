# A forced recovery restarted shards from a copy that had run elsewhere

Fixed. It was found by trying `keelhaul recover` against [the disputes over running copies](bug-running-copy-diverges.md).

**How it showed.** An original survives with all acknowledged turns. So does a copy of another node, which has lived among other copies and held more elections there.

- On five nodes, with three lost, the copy is in dispute and cannot be convicted. `recover` made it the keeper, 10 times of 10, and a minute later the shard did not answer.
- On two nodes the copy is set aside, which leaves no majority. `recover` restarted the shard from that disk, 4 times of 4. Ten acknowledged payments were gone,
  although the original had them, and ten that only the copies had taken were there.

**Cause.** A recovery takes the log with the latest term. That means nothing between two histories, and the survey did not heed what the node knew of its disk.

**Fix.** A node refuses the survey, so that no plan is made, and says what the operator can do:

| Its disk | To leave it out | To let it count |
| --- | --- | --- |
| is in dispute | stop the node | `keelhaul vouch` |
| was set aside as a copy that has run elsewhere, at a start or later, and would be offered for some slice | move it out of the data folder | delete its file `CONDEMNED` |

No format changes: the reason was already saved in that file.

**Tests.** `TestBugRecoveryKeepsADisputedCopy` and `TestBugRecoveryKeepsAConvictedCopy`, which takes both ways out. `make sabotage` breaks each refusal.

**Cost.** One more step for the operator, also when the copy is all that is left of a shard.

**Considered, and not built.** To rank such a disk last needs no operator. But a disk that lost syncs long ago can be convicted with the newest turns on it, and those would then be dropped without a word.

**What is left** is [an open bug](bug-recovery-prefers-a-copy.md). A copy that nobody accuses, or that was set aside for another reason, such as being behind a mark, is ranked by its terms as before. A copy's table is still taken if its version is higher.

## Also tried

On whole nodes in memory. The tests were not kept.

| Tried | Result |
| --- | --- |
| 24 clusters of two, three and five nodes with sound disks, which reboot, restart and are vouched for behind a cut. Half are recovered from the smaller side before it heals, and half are first restored from a backup. | No dispute, and the payment was read back in each. |
| Three nodes. A disk that lost syncs is vouched for, restarts and commits turns. Its backer is lost, and its accuser returns. Then `recover` on either, or an empty disk for the backer, or both. | No conviction, and nothing was recovered. After another vouch all those turns were there, in 5 stories of 5. |
| Three nodes: one original, one running copy, and one lost | Nothing was recovered while the copy ran. Once it was stopped, the shard restarted from the original. |
