# A large sequel's body stayed in the files beyond its type's retention

`short_retention_keeps_a_sequels_body`, found by an independent tester: the history showed the turn as erased, and the body was still in a run on two nodes.

**Cause.** A large call keeps its request and its sequel's body in a row among the counts of sent mail. The purge that follows the expiry of bodies left that kind out.

**Fix.** It purges that kind too. [Named calls now use such rows from the start](../calls/bug-many-calls-cannot-be-cancelled.md), which would have made this more common.

**Test.** `TestLargeSequelsBodyLeavesTheFilesWithItsTypesRetention`.

**Cost.** That purge also rewrites the shard's counts of sent mail.
