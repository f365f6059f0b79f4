# A copy that had run elsewhere made two sound nodes set their disks aside

`copy_at_the_same_address`, and `running_copy_at_the_same_address`, which is **open**.

**How it showed.** Snapshots of three folders ran as a cluster of their own, on another network with the same addresses, and took more turns than the originals. One was then booted in its original's place.
It was trusted. Within a millisecond both other originals had called their disks out of date, and the cluster stayed down, with the copy's history on the only disk that had a seat.

**Cause.** A disk was [convicted](../../decisions/26-old-disks.md) only by a mark above its own number, and the copy's was the higher. So were its marks of the others, which its first messages [carried](bug-running-node-is-never-checked.md).
The addresses were right, so [it was no twin](../recovery/bug-twins-share-a-cluster.md).

**Fix.** A disk remembers the first and the last sync number of each of its last 64 boots (`internal/disk/runs.go`), and a boot's numbers begin at a random place. A mark that the disk has gone past without using it is then another disk's.
A peer with such a mark does not count towards trusting it, and a majority of them convicts it. One is not enough, since it may have heard a last sync that a power cut took, and been away since.

**Tests.** `TestBugCopyAtTheSameAddress`, `TestDiskKnowsWhichNumbersItSkipped`.

**Cost.** One more row on each disk, of up to 1 KiB, written once a boot, as of cluster version 4. Earlier programs ignore it, and if one begins a boot the list starts again. A boot has up to a sixteenth fewer numbers.
A disk that lost its last syncs and was vouched for may have to be vouched for again, if it restarts before it has met the peer that heard them, and needs that peer's word.
Of two lives that begin the same boot from one snapshot, chance now decides which has the higher numbers. That was [a bug](../recovery/bug-rival-life-passes-by-chance.md).

**What is left.** The check is made as a node starts. A copy that is moved onto the network while it runs meets none, and its marks still convict the originals (`TestBugRunningCopyAtTheSameAddress`). So do they an original that restarts while the copy is there.
If it convicts nobody, its log may differ from theirs under the same terms. That is now caught if it and an original began the same boot, and [mostly if only the copy has rebooted](../recovery/bug-running-copy-diverges.md) since they parted. The originals cannot ignore such marks. They would hear just the same if they had been paused while
their snapshots were booted to replace them, and then they must not serve. Their data is kept: stop the copy, start the originals, and run `keelhaul recover`.

**Attacked.**

- An old copy could pass where it had been caught: [fixed](../recovery/bug-rival-life-passes-by-chance.md).
- The README said to run `take-back`. That refuses every disk that was found out of date, as these are. `recover` brings back all that the originals acknowledged and nothing of the copies'
  (`TestOriginalsThatACopyConvictedAreRecovered`). In that run the third original was set aside too, after the copy had gone.
- A disk was started 150 times with power cuts, some before its first sync, and two as an earlier program would. It never disowned a number of its own, and its list stopped at 65 runs.
- No old-disk test was seen to depend on the draw: those of `witness` ran 100 times, those of `replication` 20, and those of `memcluster` about 16. The latter's rig draws the same for every life of a node.

**Tried for the running copy, and failed.** A node dropped a message whose mark was above its number, and kept its disk. The open test then passed, 3 times of 3. But a reverted node that one peer
had told of its loss went on too, and when that peer failed it elected a leader without 20 acknowledged writes, also 3 times of 3. `TestRevertedNodeIsToldBeforeItCountsAVote` failed as well.
To ask for a majority of marks is the same on three nodes. In both stories a node hears one peer say that it has gone further, and the other agree with it.

To ask the copy [about its earlier boots](../recovery/bug-running-copy-diverges.md) before its marks are believed would not help either, by reading. In the open test its original never ran after the snapshot, so it owns to every number.
Where the original did run, originals that were paused and replaced by their snapshots would get the same refusal, and they must not serve.
