# After 1,000 refused starts, a sound disk never opened

`refused_starts_brick_the_disk`

**How it showed.** A supervisor kept starting a node under a wrong `--name`. Then a start under the right one hung for ever.

**Cause.** Each start flushed a table onto level 0, and failed before any compaction ended. At a depth of 1,000 Pebble makes a flush
wait for a compaction, and a start held all compactions until it had flushed.

**Fix.** The name is checked before the start's checkpoint, and a refused start is
[taken back](bug-full-disk-eats-the-room-that-is-made.md). For nodes that fail a moment later, and for disks that are in this
state already, a start that finds level 0 at a depth of 500 lets compactions run, and waits for them.

**Tests.** `TestBugRefusedStartsBrickTheDisk` and `TestStartCompactsALevelThatWouldStallIt`.

**Cost.** Such a start takes one compaction longer. That was not measured.
