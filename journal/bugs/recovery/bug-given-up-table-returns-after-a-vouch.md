# After a vouch, a node that returned brought back the table that was given up

`given_up_table_returns_after_a_vouch`.

**Who found it.** One of our testers.

**How it showed.** Three nodes of four kept the directory. Their old folders were put back with a reboot, and vouched for. The fourth returned, and all took its table, which named shards and a member that no longer existed.
Status said for good that 22 of 32 shards were unavailable, and nothing was repaired.

**The cause.** [The table's version leaps](bug-newer-disk-forks-a-vouched-majority.md) when the directory's term has. Here its replicas had answered each other, and waited for no vouch.

**The fix.** [Every replica of a node that is vouched for now leaps](bug-vouch-after-reboot-is-convicted.md). The node may keep no replica of the directory, so it also asks the directory's leader for the leap,
until its own table shows it (`internal/directory/vouch.go`).

**Test.** `TestBugGivenUpTableReturnsAfterAVouch`, `TestVouchForAnyNodeLeapsTheTableOnce`, and "a vouch reaches the directory from any node" in `make sabotage`.

**Cost.** The request needs cluster version 7. Every vouch may move the table's version on by a million or more, and each node then pulls the whole table.

**What is left.** The request is not saved. If a node restarts before the directory has a leader again, vouch for it once more. Before cluster version 7, vouch for the nodes that keep the directory too.
