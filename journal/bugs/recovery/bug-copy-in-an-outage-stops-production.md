# A copy from an outage of the archive stopped production

`copy_in_an_outage_stops_production`

**Who found it.** An independent tester, of the fix that made [the archive a witness](../../decisions/622-the-archive-is-a-witness.md).

**How it showed.** Production lost its archive's mount, and served on. A snapshot from that time was started where the mount was, and took the archive. Production stopped as "an old copy" when its mount was back.

**The cause.** The recorder stopped its cluster at any fork, even one that had run since its own last record, and so cannot be on old disks.

**The fix.** A cluster that has seen itself write, and has been in its majority ever since, writes nothing, reports that, and serves on.

**Test.** `TestAClusterThatRanOnOutlivesACopyThatTookItsArchive`.

**Cost.** The copy still has the archive. The original needs a new place, and stops if all its nodes restart or freeze before it has one. One with a standby still stops at once: it would otherwise renew its lease by the copy's records, while the standby has none of its turns.
