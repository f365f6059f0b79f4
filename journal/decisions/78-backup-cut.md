# Cutting a running cluster

A fee is a turn in one shard, and its charge a turn in another. Copy the two a second
apart and the charge is doubled or lost. [02](02-keys-and-entries.md) had put a backup
epoch on entries, mail and receipts, to be used later. This is its use.

## Does the argument hold?

The epoch is stamped when an entry is proposed, which looked like the weak point.
It is not: a stamp can only be *later* than what the host had heard when the turn ran,
and to move a turn past the cut, with all that follows it in the log, is always safe.
The other cases are written beside the code, in `internal/journal/cut.go`.

What the epoch alone did not settle:

| Question | Answer |
| --- | --- |
| Which epoch? | Not the clock's: one backup from a machine a year ahead would block the next year's. The command asks every shard, and takes one more than the highest. |
| A shard that skips one, as when two backups overlap? | A cut serves every epoch that it stepped over. |
| Two replicas' cuts that differ, after a forced recovery? | A cut is named by range, token, age and recoveries. Unless the names tile the slices exactly, the backup fails. |

## Who takes the cut

| Option | Trouble |
| --- | --- |
| Pause the cluster | Not online. |
| The host | Its death fails the backup, and at 300 nodes a backup takes hours. |
| A Pebble checkpoint on disk | Survives a restart, but is of the whole node, at one moment for all of its shards. |
| **Every replica, as a Pebble snapshot** | Lost with the process, but there are three. Pages are addressed by key, so any replica can give the next. |

None of the rivals was built.

## Evidence

The drills in `test/sim` back a cluster up under load, let it work on, restore it at
another size, have the clients send everything again, and give both lives to the
checker as one history. With one line removed, five runs each of
`TestEpochTravelsWithMailAndReceipts` gave:

| Removed | Runs that failed | Of 371 fees |
| --- | --- | --- |
| The epoch on mail | 5 | 11 violations; the first is a fee charged twice |
| The epoch on receipts | 5 | 27 violations; the first is a fee never charged |

## Wrong guesses

- **That slow marks would be test enough.** The first drill spread the marks evenly
  over three seconds, and passed with the epoch on mail removed: it seems no charge happened to
  go from a shard that was cut to one that was not. Hence the drill that marks one
  shard, without accounts, five seconds before all others.
- **That restarting every node must fail a backup.** It succeeded. Applying is not
  synced, so the replicas applied the entry again and took the same cut again. The
  test of a clean failure now lets a second of load pass first, and the first schedule
  became a drill of its own.
- **That this drill could stop its load early.** In two runs of eight no outside call was
  then pending, which every drill requires. It now stops as the backup begins.
