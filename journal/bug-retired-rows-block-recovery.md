# The rows of retired disks could stop a recovery of the directory

`retired_rows_block_recovery`, and `retired_rows_outgrow_a_frame`, which is **open**.

**How it showed.** The table [keeps a row](96-one-chain-of-limits.md) for every disk that was ever retired. Once it was over 16 MiB, the directory never got a leader after a forced recovery, so no node could join and no shard be repaired.
That takes about 100,000 disks with ordinary names: twelve days of a node that restarts on an empty folder every ten seconds.

**Cause.** The first leader of a recovered directory wrote the whole table as one Raft command.

**Fix.** It writes a table that is too large as several (`inCommands`, in `internal/directory/rows.go`). Only the last sets the version, and until then the group counts as empty, so a crash in between begins again.

**What is left.** A node that joins is sent the whole table in one frame of at most 64 MiB, which is about 400,000 disks. To forget old rows would let a disk that was given up pass for a newcomer.
So it takes a way to fetch the table in pages, which we have not built. `TestBugRetiredRowsOutgrowAFrame` shows it.

**Test.** `TestBugRetiredRowsBlockRecovery`.

**Cost.** None for a table that fits. No format changes.
