# Catching up used the ballast's room on ext4

`catching_up_eats_the_ballast_on_ext4`. Fixed.

**Who found it.** An independent tester.

**How it showed.** A lagging node that ran as root on a full ext4 started on its ballast, exited within seconds, and failed its later starts (4 of 4). With `mkfs.ext4 -m 0` it stayed up.

**The cause.** Within root's reserve the free space reads as 0. That was taken for a disk with no byte left, which [lifts the limit on catching up](bug-lagging-node-outlives-its-full-disk.md).

**The fix.** A disk that reports no room counts as full only if a trial write of one block fails.

**Test.** `TestCatchingUpIsPutOffOnADiskThatOnlySeemsFull`.

**Cost.** Four small files a second are made and removed while the disk reports no room.
