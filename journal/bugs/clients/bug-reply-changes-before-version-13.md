# A reply that changes before version 13 is misread

**Who found it.** A [trial on real nodes](../../decisions/359-values-indexes-and-timers-tried-on-real-nodes.md). What this entry leaves has since been fixed: see [decision 541](../../decisions/541-an-omitted-enum-needs-a-recorded-writer.md), but for [a first answer during such a deploy](../../decisions/545-four-fixes-tried-on-real-nodes.md).

**How it showed.** Three upgraded nodes were held at `--cluster-version 12`, as the manual offers. A deploy put `draft` before `booked` in the omitted enum of a reply, and was admitted.
A client with the earlier enum then asked under a new id, and read `draft` as `booked`, also once the version had risen. Built on `5002eb52`, the same client failed that read.

**The cause.** The gate [records replies only from version 13](../../decisions/332-what-clients-omit.md), and the client no longer asks for an outline if a reply only omits fields. So nothing judges such a change.
That entry names this cost, but neither the known issues nor the manual did.

**The fix.** The Go client checks such a reply against its host's outline, and fails the read if it can get none. Outlines say whether the cluster is gated. Those that are gated hold for every later release, so from version 13 a client asks once.
Before that it asks for each such reply, or for each group that arrives together. We did not bring back the check by tokens, which passed a reply if no outline came in time.

**What is left.** A repeat gets its first reply, and the receipt does not say which release wrote that. `5002eb52` misreads it too. Version 12 has no place for the gate's record, and to refuse all repeats from before 13 would fail sound programs.
A file of forms in each node's folder could judge deploys while the version is held, though not the one that leaves `5002eb52`. That was not tried.

**Tests.** `TestClientDoesNotMisreadAReplyThatChangedBeforeVersion13`, and for repeats `TestBugReplyChangesBeforeVersion13`.
