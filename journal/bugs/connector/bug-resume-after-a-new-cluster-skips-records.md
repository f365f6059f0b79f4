# `resume` by a time skipped records if the source had fed a new cluster

`resume_after_a_new_cluster_skips_records`.

**Who found it.** An independent tester.

**How it showed.** A source moved to a cluster that `init` had made. A later backup of the old one was restored, and `resume` was given its start. Of the records 1 to 6 the actor had 1, 2, 5 and 6.

**The cause.** `resume` knew another cluster only by a restore that the ledger had and the cluster lacked. A new cluster has had none.

**The fix.** `GET /v1/cluster` gives the `lineage`, which every release has carried through backups. The ledger notes it, and `resume` refuses any time in another lineage.

**The cost.** A source that moves to a new cluster starts at `oldest`, or at offsets that the operator sets. Nodes of 79a1140c give no lineage, so a move to or from them is not noticed.

**Test.** `TestResumeRefusesATimeIfTheSourceHasFedANewCluster`.

**Since.** A time is refused if either lineage is unknown. See [336](../../decisions/336-sources-that-do-not-guess.md).
