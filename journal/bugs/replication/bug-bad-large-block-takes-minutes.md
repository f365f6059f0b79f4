# A bad block under a large row took minutes to report

`bad_large_block_takes_minutes`.

**Who found it.** One of our testers.

**How it showed.** Twice. One bad bit in a state of 3.7 MB stopped its actor for 65 s, with nothing in the log or the status (`bad_large_state_stops_its_actor`). And with a bad block under bodies of 1 MB, `keelhaul recover` had its plan after 340 s (`bad_large_row_holds_up_recovery`).

**The cause.** On a wrong checksum Pebble looks for a flipped bit, by up to 327,680 checksums of the whole block. A large row is one block.

**The fix.** Reads of 16 KiB or more from a table are [checked beneath Pebble](../../../internal/storage/disk/blocks.go). One is failed only if the table's index shows it to be a block, so no sound disk can be condemned by this. Both scripts now end within a second.

**Test.** `TestBugBadLargeBlockTakesMinutes`.

**Cost.** A second checksum of each large block that is read. Damage to a table's index or filter still takes Pebble's way.
