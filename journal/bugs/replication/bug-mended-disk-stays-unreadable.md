# A disk that was mended stayed unreadable

`mended_disk_stays_unreadable`. It broke P40. It came with [an earlier fix](../recovery/bug-second-bad-block-empties-actors.md), and no release has it.

**Who found it.** One of our testers.

**How it showed.** A disk that was set aside failed a read after a plan was confirmed. Then the fault passed, or the operator put a sound copy back, as the log advised.
All 14 of its shards stayed unavailable until the node restarted. A second `keelhaul recover` planned without that disk, and after it all 1,500 shipments lacked an acknowledged payment.

**The cause.** The failed read had the node take a new inventory of the disk, during the fault. That one listed nothing to read, so no read could fail again, and nothing ever replaced it.

**The fix.** An inventory that lacks what a plan promised goes stale, and the next use takes a new one (`internal/directory/setaside.go`). That holds for a keeper's rows,
and for a donor's log that no longer fits or has lost its end.

**Test.** `TestBugMendedDiskStaysUnreadable`.

**Cost.** While a shard waits for damage that lasts, its node reads the disk again and again, for up to a third of the time. During a reading, `keelhaul recover` may say to try again.

## What is left

The node notices a mended disk only at its next reading: after a few seconds, or after twice as long as the last reading took. A plan that is made before then goes without the disk, and says what that loses.
A restart of the node has it read the disk at once. At first the disk was read again [only for a plan that had been confirmed](bug-plan-hides-an-unreadable-disk.md).
