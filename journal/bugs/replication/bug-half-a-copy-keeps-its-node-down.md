# A node could not start for a full disk, half of which was litter

**Who found it.** An independent tester, on real processes: `half_a_copy_keeps_its_node_down`.

**How it showed.** A node was killed while it took a copy of a shard. Three starts of three then failed with "no space left on device".

**The cause.** A start removes nothing until it has succeeded, in case its manifest is damaged. But to succeed it must flush the log that it replays.

**The fix.** After a start that finds no room, the store is opened as a salvage would open it, with no write. If its log and tables agree, the files that it does not list and the segments that it does not need are removed. A second start then makes a checkpoint after each segment, and frees that.

**Test.** `TestFullDiskStartsWithoutItsLitter`, `TestFullDiskStartsByFreeingItsLogAsItGoes` and `TestFullDiskThatIsDamagedKeepsEveryFile`.

**Cost.** Such a start reads the log several times. It still fails if the free room and the litter together cannot take the rows of one segment. We saw that on one of nine folders that the earlier release had filled by parking. Another started, and filled up again as its replicas caught up.
