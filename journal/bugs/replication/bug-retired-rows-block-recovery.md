# The rows of retired disks could stop a recovery of the directory

`retired_rows_block_recovery`, and `retired_rows_outgrow_a_frame`.

**How it showed.** The table [keeps a row](../../decisions/96-one-chain-of-limits.md) for every disk that was ever retired. Once it was over 16 MiB, the directory never got a leader after a forced recovery, so no node could join and no shard be repaired.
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

**Cost.** Three bytes in each pull, and a round trip for each 4 MiB. The sender looks through all the rows for each page. Cluster version 4 has two more fields. An earlier program skips them, and sends or gets the table whole.

**What is left.** Every node still keeps all the rows in memory, outside its budget, and copies them at each change of the table. That is [an open bug](bug-retired-rows-outgrow-memory.md).

**Attacked.** No torn table was found. In 3,000 drawn fetches, members and shards changed between pages, the sender began to answer as version 3 does, or a forced recovery went back to earlier rows.
2,610 gave exactly the sender's last table, and 390 were refused. That was at the level of pages, with no real node of version 3. A fetch stays with one peer, so to it a new leader is only a later version.

Paging 600,000 ordinary rows took 32 pages of at most 2.8 MB, and 16 s of processor in all, since each page copied and sorted the rows again. The slowest took 2.6 s on a busy machine, and 13 s on a starved one.
A call has 3 s, and a fetch that fails begins again, so a starved sender could not serve a table of that size.

Now a page picks out its own rows in one pass, and copies no others (`oldest`). For 600,000 short rows in random order, the slowest page took 0.21 s against 0.77 s, and all took 1.6 s against 4.5 s, in one run each on a busy machine.
`TestBugPageCostsTheWholeTable` fails without that, and `TestPagesBringEachSmallRowOnce` checks the rows. A sender that is some fifteen times slower would still miss the 3 s. A starved one was not tried again.

**The changed test was checked** by someone who did not write it. It fails if the caller asks for no pages, and it asks more than before: every row must arrive, through the transport. It no longer has many small rows, which the run above covered.
