# A power cut in one write spoiled the acknowledged write before it

`spoiled_sector_takes_acknowledged_turn`

**How it showed.** All three replicas lost power while writing, and each disk spoiled the sector that it was writing. The
cluster came back by itself without the last acknowledged turn.

**Cause.** A frame of the log began in the sector in which the last one ended, so each write rewrote fsynced bytes. With nothing
readable behind it, the loss passed for a torn write.

**Fix.** Each frame is filled with zeros to a multiple of 4 KiB. Zeros are empty records, which replay has always skipped, so old
logs need no second reader. A start never appends to an old segment.

**Tests.** `TestBugSpoiledSectorTakesAcknowledgedTurn`, `TestNoWriteTouchesASectorThatWasSynced`, and `TestGoldenFolders` for old logs.

**Cost.** By arithmetic, half a sector more of log for each fsync, and up to a whole one on a quiet node. The device writes no more
than before, since it wrote whole sectors anyway, but segments end sooner and so checkpoints come sooner. In three alternating runs
of `BenchmarkLog` on a very busy machine, a synced write of 1 KiB took 291 to 535 µs before and 353 to 560 after, and one of 64 KiB
420 to 612 and 494 to 612. That is too noisy to show a difference.
A device that spoils more than 4 KiB at once is not covered.

**Tried.** Padding outside the frame's MAC would make damage to it harmless. It needed a flag in the header and a second way to
find the next frame, and was dropped.
