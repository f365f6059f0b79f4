# A kill just after `recover --old-folders` condemned the keeper

`kill_after_old_folders_condemns_the_keeper`.

**Who found it.** An independent tester, on real processes.

**How it showed.** The keeper was killed within 0.1 s of the command's end. At its next start it set its disk aside, and the directory had no leader.

**The cause.** The peers' copies had marks of syncs that the keeper's copy lacked. Only the keeper's memory had the operator's word, by which it owned to those.

**The fix.** Each node forgets its marks in the write that enters the new history, and saves its own new boot before it answers.

**Test.** `TestKeeperMayBeKilledAsSoonAsOldFoldersAreRecovered`.

**Cost.** One more sync in such a recovery. A node that is killed between the two syncs has the table without the boot, and is judged like any old copy.
