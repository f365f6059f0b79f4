# A wrong vouch spread the wrong table

`wrong_vouch_revives_a_table` and `copy_hands_out_its_table`. In both an operator has vouched for a disk that is not current.

## A table that was given up came back

**How it showed.** Old folders were put back with a reboot, and vouched for. A node that had been away returned, and all took its later table: 11 of 16 shards were unavailable for good.

**Cause.** [Histories](../../decisions/194-every-recovery-founds-a-history.md) deleted the leap of the table's version, since going back on purpose is now a recovery. But after a reboot no node can tell that its folder is old, so the vouch is still taken.

**Fix.** The [leap](bug-given-up-table-returns-after-a-vouch.md) is back, without its gates and its guess by distance: the table records where it leapt to. To found a history at each vouch would hold all calls after every true one.

## A copy's table removed the originals

**How it showed.** Copies ran elsewhere and removed a node. One of them was vouched for there, and then met that node's original, which took its table and stopped.

**Cause.** A node believes no table of a peer until that has owned to its marks. A disk that is vouched for owns to any.

**Fix.** The copy knows who has named a number that it skipped. It gives that peer its table only while a majority of its roster has answered it and named none, or if the vouch came after they met.
A node now also asks about the marks before it pulls, and not only afterwards.

**Tried first.** A vouch cleared a disk only of accusations that had been made by then, in Raft too. That is less code, and broke ten tests: a vouched majority of old folders was convicted by the one node that returned,
with all the turns since. Its members cannot back each other, since a vouch begins a boot that nobody saw start.

**What it does not cover.** Copies that are a majority of their own roster: they look like a cluster that went back to old folders. And an original whose own disk is still being checked takes any peer's table, as it must to learn the roster.

**Tests.** `test/memcluster/wrong_vouch_test.go`, and "vouch:" in `make sabotage`.
