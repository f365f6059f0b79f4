# The rows of retired disks could stop a recovery of the directory

`retired_rows_block_recovery`, and `retired_rows_outgrow_a_frame`.

**How it showed.** The table [keeps a row](96-one-chain-of-limits.md) for every disk that was ever retired. Once it was over 16 MiB, the directory never got a leader after a forced recovery, so no node could join and no shard be repaired.
That takes about 100,000 disks with ordinary names: twelve days of a node that restarts on an empty folder every ten seconds.

**Cause.** The first leader of a recovered directory wrote the whole table as one Raft command.

**Fix.** It writes a table that is too large as several (`inCommands`, in `internal/directory/rows.go`). Only the last sets the version, and until then the group counts as empty, so a crash in between begins again.

**Test.** `TestBugRetiredRowsBlockRecovery`.

**Cost.** None for a table that fits. No format changes.

## A table that outgrew a frame

**How it showed.** A node that joined was sent the whole table in one frame of at most 64 MiB. After about 400,000 disks, none could join.

**Fix.** A pull, and a survey of a store that was set aside, now come in pages of 4 MiB (`internal/directory/pages.go`). No row is forgotten or shortened, so a retired disk is known as before.
The pages go by the rows' stamps, so a disk that is retired meanwhile comes again on a later page. Nothing is adopted before the last, and a forced recovery in between makes the caller begin again.

**Not taken.** Forgetting old rows, or leaving them out for a newcomer. A disk that was given up would then not learn of it from that node, and would get its help towards a lease.

**Tests.** `TestBugRetiredRowsOutgrowAFrame`, which now fetches a table of 100 MiB where it had only measured one, `TestPagesAddUpToTheLastTable` and `TestPagesOfTwoLineagesAreNotMixed`.
Once, by hand, a node also joined a cluster with 64 MiB of such rows. That took 950 MB, too much to keep as a test.

**Cost.** Three bytes in each pull, and a round trip for each 4 MiB. The sender sorts the remaining rows for each page; that was not timed. Cluster version 4 has two more fields. An earlier program skips them, and sends or gets the table whole.

**What is left.** Every node still keeps all the rows in memory, outside its budget, and copies them at each change of the table.
