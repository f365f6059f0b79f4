# Damage to the manifest forfeited a store whose tables were sound

`manifest_forfeits_disk`

**How it showed.** With Pebble's manifest flipped, blank or gone, the disk was condemned and nothing could be salvaged. A power cut
could do that too, since each addition to the manifest rewrites the sector of the last.

**Cause.** One file says which tables make up the store, and there was one of it.

**Fix.** The manifest has a copy, of pieces with a SHA-256 each. An addition is fsynced there first. A reader takes the copy as far as
it is sound, and the rest from the manifest, so damage to either alone costs nothing. Each start writes both anew. See `internal/disk/manifest.go`.

**Test.** `TestDamageToOneManifestFileCostsNothing`.

**Cost.** One more fsync for each flush, compaction and ingestion, and none for a commit. A manifest is renewed from 4 MiB on instead of
128, since both files are read whole. Speed was not measured. A store of 4401034 gets its copy at its first start.

**Attacked.** The loss of the empty `marker.manifest` file, whose name says which manifest counts, still made the store unreadable, and
a careless copy leaves out empty files. An enrolled store without it now takes its newest manifest that holds anything, and likewise does
without `marker.format-version`. See `internal/disk/markers.go` and `TestLossOfTheEmptyMarkersCostsNothing`. It costs nothing.

**What is left.** Damage to both the manifest and its copy makes the store unreadable, as damage to a table does its rows. Its replicas then rebuild it.
The danger would be a store that opens without some of its rows, and `TestDamageToBothManifestFilesIsNeverSilent` looks for that. Of 121 pairs of removed, flipped and blanked files, 98 opened with every row, and 23 were refused as corrupt.
