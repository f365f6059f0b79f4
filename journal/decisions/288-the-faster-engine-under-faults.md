# The faster engine under faults

The engine gained mechanisms that only a heavy load switches on: rounds, packed actors, the look-ahead, parcels of mail, kept sends, the
Go client's inbox, pooled frames, and heads in the runs. This is a check of them by a reviewer who wrote none. **It found no lost data and no wrong answer.**
It took 40 minutes, on four cores of a crowded machine.

## What the simulator reached

These are counts from a build with coverage, for three ordinary seeds and three of a new range.

| Times that | Seeds 732001-732003 | Seeds 8000001-8000003 |
| --- | --- | --- |
| An actor was unpacked | **0** | 35,596 |
| The look-ahead answered for a row | **0** | 1,905 |
| A kept send was resumed | **0** | 43 |
| A delivery went to a peer in a parcel | 60 | 203 |
| A parcel's ticket was used | 0 | 7 |
| A round proposed an entry (one seed in four has rounds) | 1,256 | 5,588 |
| A frame came from the pool | 32 | 53 |
| A row was read from a run | 6,493 | 5,069 |
| The inbox took a call, a snapshot spilled to tables, all runs of a kind were merged, or pieces shared a sync | 0 | 0 |

So the three mechanisms of the host had never met a simulated fault. The seeds from 8,000,000 now set `host.Config.Eager`, which lowers their thresholds.
A load that reaches the real ones would not fit in a run that has no collector. And to make old seeds eager would have changed those that once failed.
Three safeguards that clients could not be shown to need are now caught by `exactly-once` on seed 8000001: both of the look-ahead's, and a packed actor's filter of ids.

**The last row is still not reached by these seeds.** For this check a *small* build, made with `go build -overlay`, lowered the thresholds of all but the shared sync, as well as the host's:
one unpacked actor, a look-ahead from one job, rounds from one overlap a core, an inbox from four calls, chunks of 4 KiB, tables from 64 KiB. It also overwrote every pooled frame and buffer as that was given back.

## What was run

| Run | Build | Faults | Size | Result |
| --- | --- | --- | --- | --- |
| Simulator | plain | | 149 runs | held |
| Simulator | small | | 56 runs | one failed: see below |
| Recorder, seeds 2881 and 2882 | small | 64: kills, pauses, cuts, old and empty disks, loss of power, growth, a drain | 675,000 messages | held |
| Recorder, seed 2883 | plain | 12, with TLS and loss of power | 234,000 | held |
| `keelhaul chaos` | small | 42 | 53,000 | held; no minority came up |
| Audit `resize` and `workflows`, seed 2884 | small | 35 | 77,000 | `deadline` failed: see below |
| `bench --ledger`: 200,000 keys beside a hot one; chained HTTP; saturation at 30,000 a second | plain | 12 kills, pauses and wipes, and a kill of all before each `bench check` | 2.3 million | none wrong |
| The same under the race detector | small | 3 | 33,000 | no race |
| From `3d76f26`: 40,000 actors, updated and erased while their heads were adopted, and then every id again | plain | 14 kills and a wipe | 160,000 | every state, answer and total exact |
| `import`, `send-all` and `export`, each killed twice | plain | 11 | 30,000 actors | exact |
| The tests of the sweep, erasure, resizing, calls, indexes, early messages and ledgers | packing, the look-ahead and overwritten buffers | | | pass |
| After the last fixes: recorder seed 2885, and `bench --ledger` | plain | 11 | 365,000 | held |

## The two failures

**Seed 8000027 was not whole after 45 s.** The small build at first also cut fetched pieces from 512 to 4 KiB. A replica gets one for each round trip, so it gained on the load
only slowly, and caught up after 50 s. That was this check's own mistake. With pieces of the usual size the seed passes in both builds.

**In `workflows`, three 503s came 1.1 s after requests that allowed 3 to 10 ms.** All fell within 1.4 s, just after all nodes had been killed and started. The audit saw 3.7 s of waiting for a
processor then: two clusters and two simulators shared the four cores. That is the likely cause, but it is not proved, and the run was not repeated.

## What reading found to hold

- A packed actor cannot be stale. Its cache ends with the session, and so with any lost turn or lead. It is packed only when idle with nothing unsaved, and every activation takes it out.
- The look-ahead reads the unsaved rows before the disk, and a draft strikes off whatever it shows to later turns.
- A kept send is screened again like any other, and its memory is in no pool.
- Whatever settles a call empties the inbox first.
- A staged snapshot copies each key that outlives its frame.

## The promises

P178 to P192 are new, for webhooks, bulk commands, the connector, limited tokens, kept sends, grey nodes, repair and the peak. P192, the peak's latency, is not met.
Of these only the bulk commands and chained sends were run on real nodes here. The other rows name their authors' tests.
Not tried: the whole of `make promises`, the other audits, more than one machine, and backups under this load.
