# A damaged disk was deleted for its room, though it had turns that a vouch had given up

`disk_is_deleted_across_an_old_vouch`.

**Who found it.** One of our testers.

**How it showed.** In the midst of an upgrade from `379c13b`, two nodes went back to older folders and were vouched for. The third had the only copy of 100 payments, on a disk with a bad bit, and deleted it. No release had this bug.

**The cause.** [The fix for room](bug-set-aside-disk-leaves-no-room-to-rebuild.md) deletes nothing across a vouch. But it knows one by marks that earlier releases do not leave.

**The fix.** Only a store whose own table is of version 8 or later is deleted for its room.

**Test.** `TestBugDiskIsDeletedAcrossAnOldVouch`.

**Cost.** An earlier store must still be moved by hand.
