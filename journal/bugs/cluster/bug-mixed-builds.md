# Builds with different formats served together, and destroyed acknowledged state

`mixed_builds`

**How it showed.** A node was started on an empty folder in a cluster of an earlier build, and was admitted. Beside d9f558c it
sent states as deltas, which the old replicas saved as empty states. Beside d9d029f it took shards and never committed in them.

**Cause.** Formats had changed several times under cluster version 2 and wire version 1. The rule allowed that for a version
"not yet released", `make golden` rewrote the files, and the schema's test let any new field pass. Gossip had no version at all.

**Fix.**

- The wire version is 2. The transport refuses version 1 in both directions. The version is also in gossip's label, so another
  build enters no view and counts toward no lease. A refused caller is sent the reason as a memberlist error, which old builds log.
- The folder's format is 3. A start puts a file `store-v3` beside the store before it writes anything, and earlier builds refuse that name.
  With `--cluster-version` below 3, which asks for a way back, it refuses the folder instead.
- The cluster version is 3, and every backup says so, even while the table is still at 2. Earlier builds refuse to restore it.
- Golden files are sealed by checksum. `make golden` leaves sealed files alone, and a sealed schema admits no new field.
  Those of version 2 stay, to show that its folders and entries are still read.

**Tests.** `TestOtherWireVersionsAreRefusedAndToldWhy`, `TestTheFirstWireVersionIsRefusedInBothDirections`,
`TestAnEarlierFormatIsUpgradedUnlessItIsToBeKept`, `TestSealedFilesStayAsTheyAre` and `TestGoldenFolders`.
By hand, three real nodes of 4401034 were stopped and started under this build, with their data; its backup was restored too.

**Cost.** The upgrade from 4401034 is a stop of all nodes, and the only way back is a backup from before it.
A gossip packet is one byte longer. Speed was not measured.

**Not done.** To speak both wire versions would have kept the rolling upgrade. But builds that call themselves version 1 differ
among themselves, and nothing in their handshake tells them apart.

**Attacked.** A power cut or a full disk at any step of the first start on a folder of format 2 loses no row:
`TestFirstStartSurvivesAFullDiskAndAPowerCut`.
