# A log that users cannot forge

## The problem

A client that could only send emptied a cluster of three. It chose ids that were valid chunks of Pebble's write-ahead log.
Pebble recycles log files, so the ids were still there after the end of a later log. Our check for damage
([25](25-when-the-disk-fails.md)) searched past that end for chunks, found these, and believed what they said: that the log had
been synced far beyond. After a clean restart, all three nodes condemned their disks.

Reading Pebble's own reader with that in mind suggested three more attacks. We wrote each as a test
(`internal/disk/forged_test.go`), and all four worked on the old code:

| The user's bytes | Where they are met | Result |
| --- | --- | --- |
| Chunks that claim a far sync | Stale, after the end of a recycled log | A healthy disk is condemned |
| The same | In the payload of a write that a power cut has torn | The same |
| A chunk that holds a batch | Stale, just where a crash ended the log | **Pebble replays it**, and any row can be set. The oldest kind of chunk has no log number to guess |
| A row made of multiples of the CRC's polynomial | A torn write, with one sector still zeros | The CRC holds, and Pebble replays the row with the zeros in it |

Our tests missed this because their rows were random bytes, and their faults too. A CRC guards against accidents, and we had
tested only accidents. The fuzzer of the check looked for panics, not for wrong verdicts.

## Evidence that cannot be forged

Past a bad record there is no structure to walk, so any check must search, and will meet users' bytes. Encrypting the log was our
first idea, and it is not enough: the payload of a torn write decrypts as well as any other. Walking only from the starts of
blocks is safe, but that is what Pebble does, and it misses the damage for which the check exists.

So the check now searches for something that a user cannot write. Every synced write carries a *sync marker* of 36 bytes: a
random tag that is the store's secret, the write's serial, and the last serial known to be durable. Pebble's reader says where it
would stop. If a marker beyond that point says that another beyond it was durable, synced data is lost. Our own parser of
Pebble's format is gone, and `TestDamageToTheNewestLogIsNoTornWrite` passes unchanged.

## Keeping Pebble's reader from users' bytes

1. **Never recycle a log** (commit `81ad946`). Only zeros lie past the end.
2. **Encrypt the logs** under Pebble, with AES in counter mode, the store's secret as the key and the log's number in the counter.
   Whatever was not written at that place in that log, stale rows and zeros alike, reads as noise.

`go test ./internal/disk -run XXX -bench Log` syncs one write at a time to ext4 on a virtual disk. These are the medians and
ranges of five alternating runs, of 8,000 and of 20,000 writes. The machine was busy, with a load of 11 to 21 on 32 cores.

| | 64 KiB, µs a write | Its run's CPU, s | 1 KiB, µs a write | Attacks that work |
| --- | --- | --- | --- | --- |
| Before | 254 (234 to 298) | 1.71 | 186 (143 to 210) | all four |
| Markers, no recycling | 467 (351 to 546) | 2.51 | 170 (151 to 232) | the fourth |
| Markers, encrypted | 297 (223 to 321) | 1.83 | 176 (134 to 216) | none |

Small writes cannot tell them apart. For large ones a file that grows costs far more than AES. We chose 2, which also stops the
fourth attack.

The secret is in the name of a file in the store, `LOGKEY-…`. It hides nothing from anyone who can read the folder. Without it a
log would read as a torn write from its first byte, so its loss counts as corruption. A store from before there were keys is
opened, and its later logs are encrypted. A program from before cannot read such logs, and would look like an old copy to its peers.

## Other places where users' bytes lie beside structure

| Place | Why they are not taken for it |
| --- | --- |
| Tables | Read by offsets, from the footer. Synced whole before the manifest names them. |
| The manifest | Holds the first and last key of each table. It is never recycled, and its reader stops at a bad record. |
| Keys of rows | Kind and slice come first, an address has its length before it, and a name comes last or has its length too. The bytes that we reserve, such as `\xff` before a continuation's timer, are not UTF-8, which users' names must be. |
| Raft entries, snapshots | Protocol Buffers, in frames with a length. |
| Backups | Keys and values have their lengths before them. Files are named by number, and checked by SHA-256. |

This table comes from reading the code. The manifest is not encrypted, so the fourth attack applies to it in principle. It would
need a power cut during a manifest's write, and a sector that holds nothing but a user's key.

Pebble's log has since given way to [our own](120-a-log-of-our-own.md), which meets the same attacks with a MAC on each frame.
