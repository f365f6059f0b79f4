# Thousands of shards took small nodes past their memory

`many_shards_outgrow_memory`.

**Who found it.** One of our testers.

**How it showed.** `init --shards 16384` on three nodes of 256 MiB was accepted, and the idle nodes took 500 MiB. Shards never merge.

**The cause.** A replica takes about 27 KiB, which is in no share of `--memory`, and nothing compared their number with it.

**The fix.** Each founder says how many replicas it has the memory for, four for each MiB, when it is reserved. `init` and `restore` refuse a layout that gives one more, and say which.

**Test.** `TestBugManyShardsOutgrowMemory`.

**Cost.** A new field in the answer to a reservation, with version 7. A node of an earlier release neither sends it nor heeds it. Three nodes with the default memory take at most 3,072 shards.

**What is left.** Only a founding is checked. A cluster that has too many shards already, or that is later shrunk or given less memory, is not stopped: to refuse a replica there would cost a shard its copies.
