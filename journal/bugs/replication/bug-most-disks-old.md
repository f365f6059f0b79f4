# A cluster served from disks that its own pages proved old

`most_disks_old`. Every node was started on an old copy of its folder, with no reboot. The cluster served at once: an acknowledged fee
was gone, and its position was given out again.

A majority that was behind its pages was taken for a deliberate restore, so that it would not set all its data aside. Now a disk that is behind its page is never trusted
by itself. It is rebuilt if a majority is up without it, and otherwise waits. `/readyz` says to put the newer folder back, or to run `keelhaul vouch` against each node.

The tests are `TestClusterWhoseDisksAllWentBackWaitsForAnOperator` and `TestClusterThatWasRestoredAsAWholeIsNotSetAside`.

It costs one `vouch` a node after a restore of folders, in a cluster of one too. If the machines have also rebooted, no evidence is left, and they serve as before.

**Attacked.** To put the newer folders back, as `/readyz` advises, [did not end the wait](bug-true-disk-is-taken-for-old.md). That is fixed.
