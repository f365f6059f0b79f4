# The old primary served once its records were deleted

`emptied_place_revives_the_old_primary`

**Who found it.** An independent tester.

**How it showed.** After a promotion the old place lost its records, and kept its marks. The old nodes started, acknowledged a send and repeated a debit.

**The cause.** Two places took an empty archive for one without a seal.

**The fix.** One function, `lastOf`, says which record a cluster may follow. For one that has agreed to a standby, that is only its own newest. Nothing else gives [the lease](../../decisions/620-a-lease-on-the-archive.md).

**Test.** `TestAnOldPrimaryThatCannotFindTheSealHostsNothing`.

**Cost.** A primary whose place is emptied stops within three minutes, unless `archive stop --no-standby` is run.
