# A power cut after a snapshot orphaned the rows of a missed split

`remnant_lost_in_power_cut`

**How it showed.** A replica slept through a split, and was sent a large snapshot of the lower half. Its node lost power just
as that arrived. A forced recovery of the upper half then started empty, although the rows were on that disk.

**Cause.** A large snapshot is ingested as tables. The row that describes the upper half as a
[remnant](../../decisions/99-a-missed-split-and-a-flood.md) was synced afterwards. The opposite gap was there too: remnants that a
snapshot replaces were deleted in a write of their own, before the snapshot was on the disk.

**Fix.** The remnants' rows change in the same step as the snapshot's: in its batch if it is small, and in one more table of the
same ingestion if it is large. We did not sync the remnant's row first, since a power cut would then leave a remnant that overlaps a replica.

**Test.** `TestBugRemnantLostInPowerCut` in `internal/replication`.

**Cost.** None in formats. A snapshot that replaces a remnant takes one sync less. Not measured.
