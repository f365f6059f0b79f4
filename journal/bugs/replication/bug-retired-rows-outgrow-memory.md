# The rows of retired disks are outside every budget

`retired_rows_outgrow_memory`. **Open.** It is what [`retired_rows_block_recovery`](bug-retired-rows-block-recovery.md) left. It breaks P82, and gives no wrong answer.

**How it shows.** While the table changes a node holds two versions, each with a row for every disk that was ever retired. With a million rows, and no names or addresses in them, those took 342 MiB (one run).
`TestBugRetiredRowsOutgrowMemory` measures a tenth of that, and multiplies. A busy node of 256 MiB has far less to spare, so fewer will do; we did not measure how many.
A node that restarts on an empty folder every ten seconds retires 100,000 disks in twelve days.

**Why it is not fixed.** No row may be forgotten, or a disk that was given up could get help towards a lease. The rows would have to stay on the disk and be looked up there,
which changes a table that all of the directory reads as a plain value. That was not built.

**Tried, and not kept.** `Table.With` shared the retired rows, and an index of their own, with the version before, unless the change touched one of them. The tests of `internal/placement` passed, and so did this bug's.
We measured two versions with 100,000 rows, once each, and multiplied by ten:

| The change | Today | Shared |
|---|---|---|
| retires no disk | 291 MiB | 144 MiB |
| retires a disk | 292 MiB | 292 MiB |

So it only satisfies the test, whose change is empty. The node that causes the bug retires a disk at each restart, and there the peak is the same. Even a single copy grows without a bound, outside the budget.
A fix must be judged with a change that retires a disk.

**Meanwhile.** Stop a node that keeps coming back with an empty folder, or raise `--memory`.
