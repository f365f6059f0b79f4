# A superseded disk kept a later rebuild out

`superseded_disk_keeps_a_rebuild_out`.

**Who found it.** One of our testers.

**How it showed.** A node's replicas were rebuilt elsewhere, and its damaged disk was marked as superseded. When another node died, this one was too full to take its replicas, and kept that disk.

**The cause.** The loop that [deletes a disk for its room](bug-set-aside-disk-leaves-no-room-to-rebuild.md) ended when the cluster was first whole.

**The fix.** It runs for as long as any store is set aside.

**Test.** `TestBugSupersededDiskKeepsARebuildOut`.

**Cost.** Such a node counts the shards every 5 s.
