# Ids from cluster version 2 outlived KeepIDsAfterEnd

`ids_of_4401034_outlive_an_end`, found by an independent tester: an ended actor's newer id was forgotten, and its older one was still a duplicate, with its reply.

**Cause.** Those ids lie in partitions of their own, which the expiry did not walk, and in which no turn could delete.

**Fix.** It walks an actor's ids in all partitions as one. From cluster version 12 an aside may delete an inherited one. Until then a shard that has any forgets no ids, so that an actor's go together.

**Test.** `TestInheritedIdsGoWithTheOthersAfterAnEnd`.

**Cost.** That wait, during the upgrade.

**What is left.** An actor whose other ids an earlier release has already forgotten keeps its inherited ones until it ends again.
