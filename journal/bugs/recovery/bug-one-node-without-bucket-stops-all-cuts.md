# One node without the bucket stopped all cuts

**Found by** an independent tester, as `one_node_without_bucket_stops_all_cuts`. A promotion lost all since that node's link had failed.

**Cause.** Only a shard's leader shipped its log, and only by its own link.

**Fix.** The node's requests go [through a peer](../../decisions/635-one-door-to-the-store.md), and `doctor` warns.

**Test.** `TestOneNodesLinkKeyOrMountStopsNoCut`.

**Cost.** About 5 s without a cut when a link falls silent. The peer holds up to 8 objects.
