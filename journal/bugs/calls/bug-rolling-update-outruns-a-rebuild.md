# A rolling update outran a rebuild

`rolling_update_outruns_a_rebuild`

**Who found it.** One of our testers.

**How it showed.** A pod came back with an empty volume. It was ready at once, so 15 s later the next was replaced, and every actor waited.

**The cause.** The manifest went by `/readyz`, which says only that a node can pass sends on.

**The fix.** `/readyz?caught_up=true` fails from a start until the node is not behind, and no group is waiting for a replica to be rebuilt on it. The manifest uses that. It then stays passed, so a lag under load takes no pod from the Service.

**What is left.** A probe speaks for its own pod. It does not hold an update back because another pod has begun to lag. Nothing here has run on Kubernetes.

**Test.** `TestBugRollingUpdateWaitsForARebuild`.

**Cost.** A pod gets no clients while it is being rebuilt, or if it starts while one of its shards has no majority.
