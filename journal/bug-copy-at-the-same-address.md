# A copy that had run elsewhere made two sound nodes set their disks aside

`copy_at_the_same_address`, and `running_copy_at_the_same_address`, which is **open**.

**How it showed.** Snapshots of three folders ran as a cluster of their own, on another network with the same addresses, and took more turns than the originals. One was then booted in its original's place.
It was trusted. Within a millisecond both other originals had called their disks out of date, and the cluster stayed down, with the copy's history on the only disk that had a seat.

**Cause.** A disk was [convicted](26-old-disks.md) only by a mark above its own number, and the copy's was the higher. So were its marks of the others, which its first messages [carried](bug-running-node-is-never-checked.md).
The addresses were right, so [it was no twin](bug-twins-share-a-cluster.md).

**Fix.** A disk remembers the first and the last sync number of each of its last 64 boots (`internal/disk/runs.go`), and a boot's numbers begin at a random place. A mark that the disk has gone past without using it is then another disk's.
A peer with such a mark does not count towards trusting it, and a majority of them convicts it. One is not enough, since it may have heard a last sync that a power cut took, and been away since.

**Tests.** `TestBugCopyAtTheSameAddress`, `TestDiskKnowsWhichNumbersItSkipped`.

**Cost.** One more row on each disk, of up to 1 KiB, written once a boot, as of cluster version 4. Earlier programs ignore it, and if one begins a boot the list starts again. A boot has up to a sixteenth fewer numbers.
A disk that lost its last syncs and was vouched for may have to be vouched for again, if it restarts before it has met the peer that heard them, and needs that peer's word.
Of two lives that begin the same boot from one snapshot, chance now decides which has the higher numbers.

**What is left.** The check is made as a node starts. A copy that is moved onto the network while it runs meets none, and its marks still convict the originals (`TestBugRunningCopyAtTheSameAddress`). So do they an original that restarts while the copy is there.
If it convicts nobody, its log may differ from theirs under the same terms; we have no run that shows it. The originals cannot ignore such marks. They would hear just the same if they had been paused while
their snapshots were booted to replace them, and then they must not serve. Their data is kept: stop the copy, and take the disks back.
