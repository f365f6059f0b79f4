# When the disk fails

## The problem

A failed sync, a full disk or a damaged file must take one node out, with a
message that says what to do. It must never become a success, a stack trace or a
hang. The same code has to run in a simulation, where a process cannot exit.

Reading Pebble 2.1.7 showed four different reactions to a write error:

| Where | What Pebble does |
| --- | --- |
| Syncing the log | calls `Logger.Fatalf`; if that returns, so does the commit, with `nil` |
| Appending to or rotating the log | panics, holding the commit lock |
| Writing the manifest | `Fatalf`, often on one of its own goroutines |
| Writing a table | retries without a pause, and `Open` waits for that flush |

## Options

1. **Exit from `Fatalf`.** This is what Pebble expects. It leaves the panics and
   the endless `Open`, and cannot be simulated.
2. **Park the goroutine in `Fatalf`.** No false success, but the store can never
   be closed, and `testing/synctest` fails a test that leaves a goroutine behind.
3. **Never show Pebble a write error.** A file system wrapper reports the first
   error to us, and then drops every change while calling it done. Pebble runs on
   and closes normally. The folder is frozen as a power cut would have left it.

We chose 3 (`internal/disk/guard.go`), and kept 2 for Pebble's broken
invariants. The price is a rule: only `Disk.Sync` may say that something is
durable, and it asks after every commit whether the disk has failed. The wrapper
also times each write, which is how a stall is seen.

`TestEachWriteMayFail` runs a store through open, flush, compaction and reopen,
and fails each of its writes in turn (367 in one run). Every time the error names
the full disk, and all that was reported saved is there after a power cut.

## Damage that Pebble does not report

We damaged each file of a small store in 34 ways: removed, emptied, and one byte
flipped at 32 places. Of the 306 cases, **9 opened without complaint, with rows
missing and the newest write present**: eight flips in the manifest, and the loss
of the marker that names it. Pebble takes a bad manifest record for a torn tail,
forgets the tables that follow, and replays the newest log on top. A node in that
state would also pass the old-disk check, since its sync number is current.

So the sync number is not a value that is overwritten, but a tally that each sync
merges into: a count and a maximum. They agree only if no sync is missing. With
it, none of the 306 goes unnoticed:

| Outcome | Cases |
| --- | --- |
| Harmless: every row is there | 219 |
| Reported as corrupt | 82 |
| The log's last block is cut off, and the disk looks like an old copy | 5 |

The last five cannot be told from a torn write by the disk alone. Its peers can
tell (see [26](26-old-disks.md)). A cluster of one has no peers, and would lose
those writes silently.

### The newest log

We had believed that only a log's last block was open to this. An audit flipped one bit in the
middle of a new node's log, and it started without 22 of its 40 turns. Three things in Pebble combine:

- A new store's first log is in an older format, which does not say how far it was synced.
- After a bad chunk, the search for such a sign skips the rest of that 32 KiB block.
- The count of synced bytes leaves out every block that was filled between two syncs, so it falls ever further behind.

A file beside the store, with the last sync's number, would show any loss. We did not build it: it costs a write for
each sync, and a copy of a running node would look corrupt where now it looks old. Instead a new store starts a second log at once,
and we read the newest log before Pebble does (`logtail.go`). It goes on past a bad chunk, and counts the syncs that
completed after it. With 40 rows of 100, 5,000 and 50,000 bytes and 64 flips each, 60, 60 and 13 flips had silently lost
more than three syncs. Now none does. A cluster of one that finds no identity in its store also refuses to start.
That reader believed users' bytes, and has been replaced: see [91](91-a-log-that-users-cannot-forge.md).

## Wrong guesses

- To stop compactions on a failed disk we set their limit to zero. Pebble divides
  by it. The first run of the test above found the panic. Now opening a table on
  a failed disk pauses for 20 ms instead, which slows the retries.
- The torn-write test reported a lost sync. It was the test: Pebble's `errorfs`
  does not wrap a recycled log, so our hook stopped firing after the first one and
  the test looked at an old image. Our first repair wrapped those files without their
  names, and failed the same way. The test now insists on a fresh image for each write.

## What happens next

A corrupt store is marked, and the process exits with status 1, so that somebody
hears of it. The next start renames the store into `set-aside/` (the last two are
kept) and joins as an empty disk. A cluster of one refuses instead; it knows what
it is from a file's name, since its tables may be unreadable. A disk that stalls
for 2 s gives up its shards, and after a minute the node exits, because nobody
rebuilds the replicas of a node that is alive.

When every node sets its disk aside, that was not enough: see [92](92-when-every-disk-is-condemned.md).
