# Keeping within --memory

`--memory` counted messages, and neither states nor replies. One batch of 86 kB that asked a thousand times for a
saved reply of 1 MiB took a node of 768 MiB to 2.9 GB. Our floods had large *requests*, whose size is known on arrival.
No test sent a small request for a large thing. And one client could hold a whole budget for five minutes, with
padded batches that waited on `after`.

## One mechanism

[`node/memory.go`](../../internal/node/memory.go) divides the flag in 32nds, and the compiler checks the sum. Each share that work can
fill is an `admission.Budget`, and work has a `Claim` on it. A holder, such as a token or an actor, may grow only in proportion to what is free.

| Where the size is learnt | What happens if it does not fit |
| --- | --- |
| A body, as it arrives | 429. Once a batch is parsed, only its sends' bodies count. |
| A row, once read | Only a few such reads run at once. The row is dropped, the work waits holding nothing, and reads again. |
| A handler's output, once it has run | The turn has reserved the most that the handler lately wrote. |
| An answer, on the host, on the wire or at the gateway | It is dropped. A read gets 429, and a send 503, to be repeated for its reply. |

Work waits for one budget only, the host's workspace, and holds none of it meanwhile. So there is no deadlock.
One piece counts for at most three quarters of a budget, so the largest legal turn fits, and a second does not fit beside it.

## What we got wrong

Peaks are `VmHWM` in `go test ./test/memory`, on three nodes of 256 MiB, on six cores of a busy machine. Most are of one run.

- **A forecast is not enough.** After a thousand empty replies, sixty of 4 MiB took a node to 610 MiB: all began before one had ended.
  So only a few runs of a handler may be under way. A slow handler must be exempt, or slow actors would delay others. We first called it
  slow after one run of a millisecond, and saw 487 MiB. Calling it slow only once a run had waited 250 ms for a place gave 229 MiB,
  but slow actors could then keep each wait just under that. So a run of 25 ms that writes little counts too.
  On starved cores a handler's first runs took longer than that, and a node had 635 MiB. So a handler's very first run is now waited for.
  That can delay a slow actor's neighbours by up to 2 s, once for each handler in a process's life. We could not bring the 635 MiB
  back, with three nodes on one core, so only a test in virtual time shows that this mends it.
- **The collector** overshot its limit by 60 MiB with states of 6 MB on 32 cores, and a node of 768 MiB had 776. Up to 128 MiB is now kept out of its sight.
- **Heads.** `net/http` bounds a head in bytes, and makes a map of it. Connections with 30 KiB of tiny fields took 476 MiB.
  With at most 100 lines and 16 KiB, and heads of 15 KiB, it is 161 MiB.
- **Scratch space.** Each replica kept a buffer as large as the largest state that it had applied: 48 MiB on one node.
- **Replicas' answers.** At first they shared the budget for answers between nodes, and a follower's fetch had a client's read refused.
- **The store.** A compaction holds a block of each table that it merges, and four more copies of its largest row, all outside the cache.
  With turns of 7 and 8 MiB that was most of the heap:

| The store | Worst peak in `TestLargestTurns` and `TestLargeMail` |
| --- | --- |
| One compaction at a time | 264 MiB |
| And large values in Pebble's blob files (5947543) | 238 MiB |
| One compaction, of four flushes and not twelve; mail pulled by credit | 250 MiB |

Blob files are the better cure. But Pebble 2.1 calls them experimental, and they would change the disk's format without having been
through our faults. We took the last row, which costs a small node more rewriting.

## Large rows are dear to their neighbours

Memory then held in those tests, but not everything else did. 300 timers of actors with 6 MB of state fired too late, and beside the
audit's `flood-large` a light caller was refused. We blamed JSON, but the handler had 4% of the profile. The store had most of it.

- **An iterator holds a block of every level**, and a block is as large as its largest row. A large entry leaves the log's tail at once, and
  was read back through an iterator, to be applied and for each follower. That was a fifth of the processor time, and 66 to 85 MiB of the
  heap of a node of 256 MiB. Entries are now looked up, which the tables' filters confine to one block. A large row also begins a block of its own.
- **One caller's debt was everybody's.** While compaction is behind, the queue's credit comes slowly. A turn of 2 MB overdrew it by 200 ms,
  after the event: the flood went on, and the others waited. Cheaper reads alone made that worse. Now the work pays before its append, holding its
  workspace, by instalments that take their turn with other flows (`Queue.Pay`).
- **Debt began at 16 flushes** even on a node that gathers four. It now begins four above what is gathered.

| One run each, on six cores of a busy machine | Before | Lookups | And the other two |
| --- | --- | --- | --- |
| `flood-large`, seed 7: the light caller's sends unserved in the flood's first 15 s | 125 of 700 | 294 of 709 | 1 of 723 |
| Their p99 | 620 ms | 551 ms | 136 ms |
| The worst peak, of 256 MiB | 241 MiB | 227 MiB | 206 MiB |
| 300 timers on states of 6 MB: other sends answered within 1 s | 61% | | 100% |
| Of ten of those timers, fired after 40 s | 3 | | 10 |

Another run of `flood-large` failed when the machine's one disk, which other tests were writing to, stalled all three nodes at once.
A node that catches up on 60 entries of 7 MiB had 203 to 211 MiB (`TestCatchingUpOnLargeEntries`). Having its fetches pay for the debt too made no difference, so they do not.

## Garbage that outruns the collector

`TestLargeMail` still failed about one run in eight, at 261 to 268 MiB. A heap profile had three turns of 7 MiB where the workspace allows one: two had ended, and were garbage of the collection under way.
Go slows an allocating goroutine by making it scan pointers, and these buffers have none.

| Eight runs of three nodes each, on a busy machine | Worst peak |
| --- | --- |
| As it was, twice | 265, 255 MiB |
| Go's limit 22 MiB lower, twice | 310, 268 MiB |
| Turns on over 1 MiB wait for a collection when the heap is near the limit, twice | 217, 276 MiB |
| And so does replication, before it reads or fetches such an entry | 216 MiB |

That was not all. `TestLargestTurns` then failed once, at 289 MiB, and a profile taken after a collection still had three turns. A run gave up its place before its output was counted,
so the next found the workspace empty. With the two in the right order, the worst of 24 runs had 236 MiB, where the worst of 12 had had 258. The margin at 256 MiB is thin.
The three turns in the first profile may have had this cause too. The wait for the collector has not been switched off since, so it may no longer be needed.

## What is still open

- The store's working memory is estimated, not claimed. If compaction falls far behind on rows of 8 MiB, 256 MiB may not be enough. ([Bounded since](../bugs/replication/bug-compaction-debt-outgrows-memory.md).)
- A handler that counts as slow, as any may on starved cores once it has run, and then writes far more than ever for many actors at once, overdraws the workspace. ([Mended since](117-a-margin-for-memory.md).)
- A state whose JSON is many times its binary form is counted by the binary form until it has been shown. ([Mended since](../bugs/values/bug-binary-views-outgrow-memory.md).)
- Large turns take turns. At 768 MiB a node works on two states of 6 MB at a time. Compaction is then 40% of its processor time, since the log passes through the store too.
- Beside a flood of large turns, a light caller's p99 was 136 ms, and the aim is 50.
