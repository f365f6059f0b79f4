# A disk with the only copy of acknowledged turns was deleted as superseded

`given_up_disk_is_deleted`

**How it showed.** A volume came back after a forced recovery had given it up. Its node set it aside, marked it as one that may be deleted, and in the end deleted it.

**Cause.** Whether a recovery had come after a store was judged by the store's copy of the table. But such a disk saves the new table first, and only then finds in it that it has been replaced.

**Fix.** The epochs of the store's own replicas and remnants must match the table's too. If they cannot all be read, the store is kept.

**Test.** `TestBugGivenUpDiskIsDeleted`.

**Cost.** A store whose replicas' descriptors are damaged now waits for an operator to delete it.
