# A reply that changes before version 13 is misread

**Who found it.** A [trial on real nodes](../../decisions/359-values-indexes-and-timers-tried-on-real-nodes.md). It is open.

**How it showed.** Three upgraded nodes were held at `--cluster-version 12`, as the manual offers. A deploy put `draft` before `booked` in the omitted enum of a reply, and was admitted.
A client with the earlier enum then asked under a new id, and read `draft` as `booked`, also once the version had risen. Built on `5002eb52`, the same client failed that read.

**The cause.** The gate [records replies only from version 13](../../decisions/332-what-clients-omit.md), and the client no longer asks for an outline if a reply only omits fields. So nothing judges such a change.
That entry names this cost, but neither the known issues nor the manual did.

**Options.** To bring back the client's check would catch a first answer, as it did before, but no repeated one. Version 12 has no place for the record.

**Test.** `TestBugReplyChangesBeforeVersion13`.
