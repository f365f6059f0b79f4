# The check of a large type's index held up the build of a small one

**Who found it.** An independent tester, as `check_holds_up_another_types_index`. No release had it.

**How it showed.** A deploy raised the version of an index of one actor. That gave 503 for 36 s, while 200,000 actors of another type were [checked](bug-changed-index-keeps-old-values.md).

**The cause.** Checks and builds were one job, with one progress.

**The fix.** The check is a job of its own, which begins once the build has been through the shard. A query waits only for a job that builds its index, or has found it wrong.

**Test.** `TestCheckHoldsUpNoOtherTypesBuild`.

**Cost.** One more row of progress in each slice, from cluster version 12. A deploy that builds one index and keeps another reads the first one's states twice, and its check begins later.
