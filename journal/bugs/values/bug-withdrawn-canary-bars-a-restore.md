# A withdrawn release barred the restore under the release that the cluster ran

**Who found it.** An independent tester, as `withdrawn_canary_bars_a_restore`. It came with [the fix of a restore](../recovery/bug-restore-forgets-a-fold.md).

**How it showed.** At version 11, a release whose `Convert` folded in a field was tried and rolled back. A backup from after that could not be restored under the release that still had the field. Every node exited.

**The cause.** The gate took that release for one that reads the values from before and after the fold alike, since one form is chosen for both. But it has the `Convert`'s old type, and so refuses each converted value.

**The fix.** A restore admits such a release, with the warning that an upgrade in place gives it.

**Test.** `TestRestoredRecordOfVersion11BarsTheReleaseBeforeAFold`, in its case of a withdrawn fold.

**Cost.** None.
