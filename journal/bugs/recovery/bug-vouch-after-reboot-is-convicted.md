# A node that returned convicted the disks that had been vouched for

`vouch_after_reboot_is_convicted`, which was also found as `vouch_after_peers_word_skips_no_boots`.

**Who found it.** Two of our testers.

**How it showed.** Old folders were put back on four machines of five, with a reboot. They waited, were vouched for, and took payments. When the fifth node returned, up to all four set their disks aside, and the cluster stopped.

**The cause.** [A vouch skips boots](bug-newer-disk-forks-a-vouched-majority.md), but did so only for a disk that was not trusted yet. These had cleared each other, and only some of their replicas waited.
So they used the boots that were given up, and the fifth node had higher marks of those. The replicas that did not wait kept their terms too. On three nodes the disk itself always waits, which is all that the tests had.

**The fix.** A process's first vouch always begins a boot, though the disk is in use (`Witness.Vouch`). The disk records the run of numbers that this ends, so it still owns to them.
All its replicas are unsure in the new boot, so all leap their terms, even one that leads. Nothing changes for a disk that nobody vouches for.

**Test.** `TestBugVouchAfterRebootIsConvicted`, and "a vouch leaps the boots of a disk that its peers have cleared" in `make sabotage`.

**Cost.** A vouch costs an election in each of the node's shards, even if none waited.

**What is left.** An old disk that its peers have cleared, and that nobody vouches for, is still set aside by a node that returns. That is the check at work, so [vouch for each](../../../docs/operating.md#a-node-that-waits), even if it is ready.
