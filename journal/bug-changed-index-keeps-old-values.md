# An index whose function had changed answered from old values for good

**Who found it.** A review, as `changed_index_keeps_old_values`.

**How it showed.** A release changed an index's function and not its version. Sleeping actors stayed under their old values.

**The cause.** The version was the only evidence.

**The fix.** From cluster version 12 a slice's catalog names its last host's executable. Any other host runs a job like the one that builds indexes, which writes only the entries that differ. From the first of those, queries get 503 until the shard is done.
That refuses no release, and also covers a changed `Migrate` or unmarshaler. A sample at the gate would have missed a change for one port in a hundred.

**Test.** `TestIndexFollowsAFunctionThatChangesUnderOneVersion`, `TestCheckedIndexAnswersUntilAnEntryDiffers`.

**Cost.** Each deploy reads every indexed state again in spare time, and begins anew when a shard moves between releases.

**What is left.** `changed_index_answers_until_it_is_checked`: queries get old values until the first difference is found. To close that, every deploy would have to stop all queries for as long as a build takes.

No host can do better without that stop. Take two deploys that keep the version: one with the same function, and one whose function differs only for the last state that the check will read.
Both have a new executable, and every call of the function so far has given the same. A query for that state's old value must list its actor in the first, and must not in the second.
A 503 is true in both, but the first is every ordinary deploy, during which indexes are promised to answer.
