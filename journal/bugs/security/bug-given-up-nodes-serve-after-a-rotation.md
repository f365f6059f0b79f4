# After a rotation of keys, nodes that a recovery had given up served again

`given_up_nodes_serve_after_a_rotation`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A recovery gave up two nodes of three, and the keys were rotated. The two then booted, acknowledged sends, and took a deposit that the cluster had cancelled.

**The cause.** Such nodes stop when they meet the cluster, which takes a key in common. `keys rotate` ended that guard in silence, since it looked only at the present members.

**The fix.** The cluster's status lists the disks that forced recoveries gave up. `keys rotate` refuses until the operator has said, by each disk's id, that its folder is emptied or lost. That word is kept beside the keys.

No node can check it, and `--unchecked` asks nothing. To tell the old nodes anyway, the cluster would have to go on using a key that may have been stolen.

**Test.** `TestRotationWaitsForTheFoldersThatARecoveryGaveUp` and `TestStatusListsTheDisksThatEachRecoveryGaveUp`.

**Cost.** The first rotation after a forced recovery needs `--gone`.
