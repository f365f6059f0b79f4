# Pruning removed a link to the bases

**Found by** an independent tester, as `prune_removes_a_linked_folder`. With `bases` a link to another disk, no cut could be read after `archive prune`.

**Cause.** `os.Remove` of an emptied parent also unlinks a link.

**Fix.** Parents are removed only as folders. `archive status --check`, which had passed, now fails if the newest cut lacks a base.

**Test.** `TestDeleteKeepsALinkedFolder` and `TestAMissingBaseIsFoundWithoutARestore`.

**Cost.** The check makes two requests for each shard.
