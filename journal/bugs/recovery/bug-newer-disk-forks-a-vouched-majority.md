# A node that returned with what a vouch had given up forked the logs

`newer_disk_forks_a_vouched_majority`.

**Who found it.** One of our testers, by following docs/nodes.md.

**How it showed.** Old folders were put back on two nodes of three while the third was down. Both were vouched for, and took 900 payments. The third then
started on its own folder. Reads lacked 60 to 85 of those payments, some were lost for good, and `status --check` passed.

**The cause.** A vouch gives up a history, and nothing recorded that. The vouched nodes used its numbers again, of four kinds:

| Used again | What the returning node did |
| --- | --- |
| Raft's terms | Its entries passed for the new ones of equal term and index. |
| Raft's indexes | It acknowledged all that it had committed, which Raft does without comparing. It then hosted from its own rows. |
| Boots | If the others had rebooted since the copy, its marks convicted both, with all that they had taken since. |
| The table's versions | Its table passed for news. With a fourth node in it, the cluster stopped. |

The last two were found while the first was being fixed.

**The fix.** A vouch makes terms, boots and the table's version leap beyond any that were given up. An acknowledgement names its entry's term, and a leader counts none for
an entry that it has not. It shows the follower its own, and the follower sets its disk aside (`internal/replication/givenup.go`). That compares logs, so it needs no memory of
the vouch, holds for a node that ran on behind a cut, and convicts nobody after a true vouch. A table is pulled whole across the leap.

The tester suggested that a disk which is cleared in spite of a skipped number should have that number's witness set aside. That would cost two sound disks whenever one had lost a last
sync and was vouched for. To leap the terms alone leaves the second row.

**Test.** `TestBugNewerDiskForksAVouchedMajority`, the others in its file, and `TestBugNewerDiskForksAVouchedMajorityOnWholeNodes`. `make sabotage` has five safeguards called "given up".
Three tests of copies' tables had to change their stories, since they vouch for the originals and need the copy's table to be the newer.

**Cost.** After a vouch a term takes 8 bytes in each entry and message, where it took one, a sync number takes 9, and the table's version jumps to hundreds of billions. A vouch also costs an election in each shard that it ends a wait in.
An acknowledgement fills a field that it had left empty, which earlier programs ignore, so nothing waits for a cluster version. The node that returns and the leaders must both have the fix.

**What is left.** The leaps were at first [missed by disks that had cleared each other](bug-vouch-after-reboot-is-convicted.md).

- The history that is given up may have had a vouch of its own: for the same copies, or a needless one for nodes that were running. So the boots and the table's version also follow the clock, by a boot in 256 s and by 256 versions a second (`TestBugSecondVouchIsConvicted`).
  Two vouches close together were [mended later](bug-needless-vouch-spoils-a-first-return.md). That history can still be ahead: by 256 s for each reboot, and three days for each further vouch for one disk, or if the copies date from just after a vouch.
  The returning node may then convict the vouched disks, which are set aside and kept. That is `second_vouch_is_convicted`, which is **open** (`TestBugSecondVouchOutrunsTheClock`).
  Two such vouches within 17 s, or with a clock that is behind, may not leap far enough from each other for the terms either. [A majority then decides](../replication/bug-forked-log-is-acknowledged.md).
- If that history's table is ahead, by a wrong clock or below cluster version 8, or before cluster version 7 the directory's first leader after the vouch dies before its first commit, the returning node's table can still pass for news.
- A shard whose majority was away keeps the newer history, unless those nodes are set aside for other shards. It then needs `keelhaul recover`.
- A copy that was vouched for among other copies now has later terms than its originals. Moved among them while it runs, it is elected, and they are set aside and kept. Before, their logs forked in silence.
