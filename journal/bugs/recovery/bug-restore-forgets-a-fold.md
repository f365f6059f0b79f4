# A backup of version 11 could be restored under a release from before a fold

**Who found it.** An independent tester, as `restore_forgets_a_fold`.

**How it showed.** A `Convert` had folded a tax into the cents. A backup of version 11 from after that was restored under the release from before the tax. That was admitted, and answered 1,440 for 1,200.

**The cause.** [A fold is marked in the record](../values/bug-releases-with-one-schema-are-confused.md) only once its release has run at version 12. A restored cluster began with its backup's record, which does not say which release ran last.

**The fix.** The node that founds a cluster from such a backup marks each recorded conversion as unknown. A release that would read the values from before and after one alike is then refused, unless the record has it later than that conversion.
The first release that is admitted at version 12 replaces the marks with what it knows, as the one that upgrades a cluster does. The refused nodes exit, and the restore goes on once they run the right release.

**Test.** `TestBugRestoreForgetsAFold`, `TestRestoredRecordOfVersion11BarsTheReleaseBeforeAFold`.

**Cost.** A program that had deleted such a `Convert`, against the documents, and so come back to an earlier schema, is refused too. It must have the `Convert` again for the restore, with `SameMeaning`. An upgrade in place refuses nothing new.
