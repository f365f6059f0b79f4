# A backup of version 11 can be restored under a release from before a fold

**Who found it.** An independent tester, once. It is open, as `restore_forgets_a_fold`.

**How it shows.** A `Convert` had folded a tax into the cents. A backup of version 11 from after that was restored under the release from before the tax. That was admitted, and answered 1,440 for 1,200.

**The cause.** [A fold is marked in the record](bug-releases-with-one-schema-are-confused.md) only once its release has run at version 12. A restored cluster begins with its backup's record.

**Why it is open.** No fix was tried. A record of version 11 does not say which release ran last. To refuse this one would also refuse an unchanged program that has soundly deleted its `Convert`.

**Test.** `TestBugRecordOfVersion11BarsTheReleaseBeforeAFold` is expected to fail.
