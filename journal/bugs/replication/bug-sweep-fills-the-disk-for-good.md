# The sweep of an upgrade left a cluster that refused sends for good

**Who found it.** An independent tester, on real processes: `sweep_fills_the_disk_for_good`.

**How it showed.** Disks that were 65% full went to 85% within 20 s of the documented upgrade, and stayed there.

**The cause.** The sweep wrote second copies of states down to half of the reserve. The first copies could go only once the runs had adopted them, and the adoption stopped above the reserve.

**The fix.** The sweep takes none of the reserve, and the adoption goes on within it. The adoption has its own goroutine, so that merges never wait for its compactions.

**Test.** `TestAdoptionGoesOnWithinTheReserve`.

**Cost.** Old values are not rewritten, and no index is built, while most of a shard's disks are within their reserve.
