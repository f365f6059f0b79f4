# Pruning as root blocked the standby

**Found by** an independent tester, as `prune_as_root_blocks_the_standby`. The nodes could not list `pruned/`.

**Cause.** Root made it for itself, with mode 0700.

**Fix.** What root makes goes to the owner of the folder that it is in.

**Test.** `TestWhatRootWritesBelongsToTheFoldersOwner`.

**Cost.** None. This also holds for a backup that root writes into another user's folder.
