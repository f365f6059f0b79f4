# A follower with a slow disk took twice its memory

`applies_outgrow_memory`

**How it showed.** 96 shards each had an actor with 7 MiB of state, and got small turns. The follower whose syncs took 0.4 s went far past `--memory 256MiB`.

**Cause.** A small turn on a large state is a tiny entry, but a replica reads, encodes and writes the whole state, and holds it until the disk takes the write.
Replication counted only entries, and all shards apply at once.

**Fix.** The journal's machine says what it needs (`Tx.Hold`): four times a state that it reads, and four times what a delta adds. That comes from the pool for entries that are read from the disk,
until the write has landed. The first 32 KiB are free, so ordinary turns never ask.

An entry learns its need halfway, when it may already hold part of that pool, so to wait for the pool could deadlock. It waits instead for the *overdraft*, which one entry
has at a time, in order of arrival. Its holder asks for nothing more, and waits only for the disk. An entry lets go of a row that it has no room for, and reads it again.

**Test.** `TestBugAppliesOutgrowMemory`: states that are unchanged, changed a little, grown by a delta, and larger than the pool. A small state does not wait for them.
With real processes the follower now peaks at 216 MiB (one run).

**Cost.** Shards take turns at large states: at 256 MiB, those over about 800 KiB go one at a time. The bound is the pool and one entry's rows.

**Attacked.** By reading only, and no cycle was found. The overdraft's holder asks for nothing more, takes no replica's lock, and gives it back on each way out. It now also
[waits for compaction](bug-compaction-debt-outgrows-memory.md), which needs none of these pools.
