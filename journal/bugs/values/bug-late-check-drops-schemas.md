# The check of an index could drop a turn's schema

**Who found it.** A review. No release had it.

**How it showed.** In a test, a turn was acknowledged just as the cluster reached version 12. No replica had the schema of its values, so they could not be read.

**The cause.** The check of the indexes begins then, and puts rows into the next entry. It replaced that entry's rows for slices, which include the schemas that its turns bring. At a fence, for which the code was written, there are none.

**The fix.** It adds its rows. No other writer of those replaces them.

**Test.** None is left. The late check was for cluster version 11, and [has gone](../../decisions/328-an-index-answers-once-it-is-checked.md).
