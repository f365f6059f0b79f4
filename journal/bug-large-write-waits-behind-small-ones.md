# A large write waits for as long as small ones keep compaction behind

`large_write_waits_behind_small_ones`. **Open.** It comes of the fix for [`compaction_debt_outgrows_memory`](bug-compaction-debt-outgrows-memory.md).

**How it shows.** `TestBugLargeWriteWaitsBehindSmallOnes`: one shard writes 10 MiB a second in rows of 32 KiB, and each table of a compaction takes 5 s. Another shard's write of 3 MiB still waits after 30 s, at a debt of 49 flushes.
Nothing is lost. The test has no admission queue; a real host's slows its clients as the debt rises, but not to nothing, and nothing slows a follower.

**Cause.** The larger a write, the lower the debt that it waits for. Small writes go on, and so the debt never gets there.

**Tried, and not kept.** Once a write had waited for 5 s, all others on the node waited with it. The large write then went through after 12.8 s, but the small ones stood still for 7.8 s.
That wait has no bound but compaction's speed, and it comes also where large rows alone made the debt. One actor with a large state could so stop every shard of a node with a slow disk, where today it stops its own.

**Considered.** Letting the large write pass after a while. The flushes that wait would fill with large rows again, which is the bug that the wait is for.
A real fix counts only the waiting flushes that hold large rows, and the store does not say which those are.

**The way out.** Lower the load, or give the node a faster disk or more `--memory`. `keelhaul_disk_compaction_debt_bytes` shows it.
