# A node that had missed the standby woke the whole old primary

`stale_node_wakes_the_old_primary`

**Who found it.** An independent tester.

**How it showed.** One node was down when the standby was founded. After a promotion the old region came back without its bucket, served beside its successor, and repeated a call.

**The cause.** The stale node knew of no standby, and so might host. It told its peers that, and they took it for proof that there was no seal.

**The fix.** A node lends only [the lease](../../decisions/620-a-lease-on-the-archive.md) that it has, which comes of a record that was written.

**Test.** `TestAnOldPrimaryThatCannotFindTheSealHostsNothing`.

**Cost.** A node of cluster version 13 has no lease to lend, so an upgrade needs the bucket.
