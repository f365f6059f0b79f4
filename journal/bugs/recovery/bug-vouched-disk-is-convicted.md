# A disk that was vouched for was convicted by its only peer

Fixed. It came with the fix for [`running_copy_diverges`](bug-running-copy-diverges.md), and was in no release.

**How it showed.** Both nodes of a cluster of two are put back on purpose, from copies of different ages. The operator starts the older and vouches for it, and starts the newer, which waits.
The older restarts, and the newer is vouched for. The older then set its disk aside as "a copy that has run elsewhere", which left the cluster without a majority. Its data was kept.

**Cause.** While it waited, the newer heard of the older's new boot by gossip, and kept the mark that this replaced, to ask about it later. At the restart it gave only the new mark, and so cleared the disk.
The restart forgot the vouch. When the question came, all members had answered and none backed the disk, for the accuser was the only one. At a start, the same word of one peer only makes a disk wait.

**Fix.** The question says whether the asker has seen the disk start since. If so, and there is no third member, the disk waits for `keelhaul vouch`.
`/readyz` now says who accuses a disk that is in dispute. It used to speak only of a reboot, and named the way out only if a member was silent.

**Tests.** `TestBugVouchedDiskIsConvictedByItsOnlyPeer` fails without the fix. `TestRunningCopyIsConvictedByItsOnlyPeer` shows that a running copy is still set aside on two nodes.

**Cost.** The operator has to vouch a second time. On two nodes, a running copy that restarts between being heard of and being asked now waits, and passes if the original restarts before it is stopped.

**Considered, and not built.** If a disk always waited on two nodes, every running copy would pass at the original's next restart. If a vouch were saved, so would every copy that was ever vouched for among other copies.
