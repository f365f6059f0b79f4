# One node without the bucket stopped a promotion

`one_node_without_bucket_stops_a_promotion`

**Who found it.** An independent tester.

**How it showed.** One node of the standby lost its link to the bucket. Its shards stood still, and a promotion sealed and never opened.

**The cause.** Only leaders read the archive, and that node kept its leads.

**The fix.** A node that cannot read the archive, or sees no new records, asks three peers. If they can and do, it gives up all leads. No seal is written before every leader has said that it can reach the cut.

**What failed on the way.** At first a node counted as reading only when a whole look had ended. On a slow bucket none then did, and `TestAPromotionOutlastsItsStandbysNodes` failed.

**Test.** `TestOneNodesFaultStopsNoStandby`.

**Cost.** About 10 s of lag. Such a node counts as absent.
