# What writes wait for

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). Its metric and log line came over later, and [390](390-copies-that-no-write-waits-for.md) ended the stall.

## The problem

One node's commits once stopped for 0.8 s while a zone was down, and nothing had counted the waits that we suspected ([294](294-what-held-up-the-backlog.md)). We also suspected a stall under a backup ([295](295-an-eviction-for-nobody.md)).

`keelhaul_disk_write_wait_seconds_total` now has four causes: the log's brake (`checkpoint`), a full memtable (`flush`), too much that awaits an fsync (`log`), and a large write under a debt (`compaction`).
A wait of over 100 ms is logged, with how long the last flush, eviction and spill took. A write that does not wait reads no clock for this.

## The stop with a zone down: not reproduced

`keelhaul drill peak zone --load 30000 --nodes 3 --hold 50s --memory-mib 4096`, on ten shared cores, logged no such wait, though the survivors were nearly saturated. Nor did the run of [306](306-where-the-time-goes-with-a-zone-down.md).
So nothing supports our guess of the brake. That run on nine machines still had the needless eviction of 295, which would look the same. That too is a guess.

## The stall under a backup: real, and still open

Three nodes of `--memory 2GiB` shared ten cores with a saturating load for 30 s. The second run had three slow backups in turn, each interrupted after 9 s. Each ran once.

| | Thousands a second | Longest send, ms | Each node's wait for a flush, ms | Waits of over 100 ms |
| --- | --- | --- | --- | --- |
| No backup | 99 | 315 | 0, 0, 0 | None |
| Backups | 110 | 307 | 335, 0, 282 | 133, 159, 173 |

A window that a snapshot holds is written twice: by its flush, which took 290 to 460 ms, and then by its eviction, which took 930. The next window fills meanwhile.
So commits stop once a window fills faster than those two together. By these times, that begins at nearly nine tenths of saturation. Here the queues hid it from the client.
The wait should grow with the window, which was 89 MiB and can be 512: to about a second.

| Option | Verdict |
| --- | --- |
| Evict beside the next flush | The memtable is full just when that flush could begin, so it frees nothing sooner. Not built. |
| A cheaper file | 89 MiB took 468 and 551 ms as it is. Without a filter, 462 and 517; with blocks of 32 KiB too, 282 and 487; in the row format too, 401 and 389; uncompressed too, 230 and 374. It only moves the threshold, and the last writes more to the disk that is the limit. Not kept. |
| Let the snapshot read the flush's own tables | It would end the second write of a frozen window, but not of the active one, of which it sees older versions. It is a redesign. |

It is the open bug `open_snapshot_stalls_writes`.
