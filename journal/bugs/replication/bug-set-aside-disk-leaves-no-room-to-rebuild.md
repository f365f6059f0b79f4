# A disk that was set aside left no room for its rebuild

`set_aside_disk_leaves_no_room_to_rebuild`. It broke P35. It is fixed for a disk with damaged files. For an old copy it is **open**, as `old_copy_leaves_no_room_to_rebuild`.

**Who found it.** One of our testers.

**How it showed.** A node whose disk was 55% full found a bad byte and set its store aside. Half of its replicas were never rebuilt, so those shards stayed on two copies.

**The cause.** The old store was kept until every shard had all its replicas, and those needed its room.

**The fix.** Once a replica has been refused for want of room, the node deletes the old store, if all of this holds (`internal/directory/supersede.go`):

- It was condemned as corrupt, and a new reading of its files finds bad bytes. A store that only differed from its peers may be the true one.
- No forced recovery and no vouch has come since, and [the store is from version 8 or later](bug-disk-is-deleted-across-an-old-vouch.md).
- For each of its replicas, two voters say that they have committed all that it can have. Gossip is not asked for that.

**Test.** `TestBugSetAsideDiskLeavesNoRoomToRebuild` and `TestDiskThatMayBeNeededIsNotDeletedForItsRoom`. The tester's script now ends with the node rebuilt.

**Cost.** The store's files are read once more, and are then not there for anybody to look at. The rebuild goes on up to 30 s after the deletion. A survey has a new field, which an earlier release ignores.

## What is left

Both stores cannot fit, so any fix deletes the old one. Two kinds are still kept, and the log names the folder to move:

- One that was set aside as out of date. It may have been [wrongly taken for the old copy](../recovery/bug-recovery-prefers-a-copy.md), and then holds turns that no other disk has, under the same indexes and terms as the copy's.
  No voter's word can rule that out.
- One whose table or list of replicas cannot be read, since there is no telling what to ask the voters.

An operator can undo a shortage of room, and not a deletion. `TestBugOldCopyLeavesNoRoomToRebuild` is the expected failure.
