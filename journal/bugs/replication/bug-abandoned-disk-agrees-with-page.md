# The page cleared a disk that had been given up for an old copy

## How it showed

`TestPageKnowsTheLastMemberThatSynced` has empty disks, members and their copies take turns on one machine at random. It found this order:

1. A disk is copied, the machine reboots, and the disk runs on.
2. The copy is put back. The page convicts it, an operator vouches for it, and it runs.
3. The disk that was given up is put back, with no reboot.

The page agreed with that disk, although it lacks all that the copy did. It would then skip the recall that protects votes and acknowledgements. We showed the verdict, not a lost turn.
The bug is older than [the change](bug-true-disk-waits-for-retired-disk.md) that the test was aimed at.

## Cause and fix

At the vouch the page's count goes back to the copy's. Both disks are then in the same boot and name the same page, and the abandoned one may have the higher number.
Now the page gets a new id at that moment. The abandoned disk names the former one, so it is checked as after a reboot.

## Test and cost

`TestBugAbandonedDiskAgreesWithPage`. No format changes. A node that dies between the vouch and its next sync is checked as after a reboot.
