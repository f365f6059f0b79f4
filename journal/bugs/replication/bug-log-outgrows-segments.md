# With a replica down, the log grew far past its limit

`log_outgrows_segments`

**How it showed.** One of three nodes was down, and the others were saturated with messages of 30 KB. With `--memory 256MiB` the
write-ahead log should take about 32 MiB. It passed four times that.

**Cause.** Entries that are kept for the absent replica must be copied to the tree before their segment is recycled. That was
background work, and nothing slowed the writes that outran it. And the limit counted files, though large frames make a file several times as long.

**Fix.** The log's length is measured in bytes. From 16 segments' worth on, the copying and the flushes no longer stand back for
other work, and release segments four at a time. From 24 on, new entries wait for that. See `internal/disk/checkpoint.go`.
The same load now peaks at 32 MiB.

**Tests.** `TestBugLogOutgrowsSegments` and `TestBloatedSegmentsCountForTheirLength`.

**Cost.** A node that is that far behind holds up its Raft groups while it copies and flushes about one write buffer, as a slow
disk would. Throughput under that load was not measured.

**Tried.** With the wait alone, still counting files, the log reached 94 MiB.

**Attacked.** An independent reviewer tried to make entries wait for ever, with single frames longer than the whole limit, beside checkpoints and across restarts. It held (`TestBrakeLetsGoAfterHugeFrames`).
