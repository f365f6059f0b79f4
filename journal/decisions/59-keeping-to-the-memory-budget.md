# Keeping to the memory budget

With `--memory 1GiB`, nodes of the [cluster of 300](308-figures-of-earlier-engines.md) reached 867 MiB under a light load, and one reached 1,035 in the faults.
A container would have killed it. We suspected a queue without a limit: snapshots in flight, or the log kept for an absent follower.

## What fills it

Five nodes on four cores each got one of those nodes' share of the actors, at four to six times the rate. Then came a kill with 50,000 timers, a rebuild,
a return, and a split of 50 s with its backlog. The heap profile near its fullest, in the split:

| | MiB | Its share of 1 GiB |
| --- | --- | --- |
| The store's cache and write buffers | 281 | 256 |
| Actors in memory | 62 | 128 |
| The replicas' tips | 24 | 64 |
| Snapshots in flight | 25 | |
| All else, Raft's logs and the requests included | 33 | 128 for requests |
| **Live** | **425** | |

So nothing leaked. Go lets the heap double between collections, and without cgo the store's cache is part of the heap. A light load fills that cache as surely as a heavy one.
Twice 425 MiB, and 22 MiB of the program's code, is about the 867.

With a little more live, doubling reaches Go's memory limit. We had set that to all of `--memory`, but it does not count the code. **The node kept to the limit that we gave it, and
the limit was wrong.** We have no profile of the node that reached 1,035, but a flood took three of ours to between 1,017 and 1,031, with only half of that live.

## The fix

Go's limit now leaves out 32 MiB for code, and up to an eighth for bursts: it is 864 MiB of 1,024. No cache or buffer became smaller. Peak resident MiB of the fullest node:

| | Before | After |
| --- | --- | --- |
| The faults above | 955 | 881 |
| 1,500 senders of 1 MB messages, three nodes | 1,031 | 882 |
| The same with `--memory 512MiB`, two runs | 535, 531 | **538**, 498 |

What it costs, on a machine that was busy with other work:

| | Before | After |
| --- | --- | --- |
| Collections in the faults' split, on the larger side | 38 | 36 |
| p99 in those runs (one each): steady; through the faults | 78 ms; 0.6 s | 143 ms; 1.1 s |
| Saturated with the default memory, thousand events/s | 40.3, 40.2, 38.4 | 36.1, 39.6, 43.0 |
| Saturated with 1 GiB and a million keys, in turns | 22.7, 19.7, 25.0 | 19.0, 22.7, 17.5 |
| The collector's processor time in those, s | 22.9, 22.8, 24.0 | 22.9, 24.4, 23.4 |
| The same load, both at once, on two cores each | 5.8, 7.0 | 6.4, 6.9 |
| p99 in those, s | 3.9, 3.6 | 4.3, 2.9 |
| Compacted in a [full store](89-a-full-store.md) (`-shrink 64`), bytes an event | 885 | 901 |

We take the differences for noise. The steady p99 doubled while the heap was 200 MiB below either limit, and the loss at 1 GiB did not show when both ran at once.

## A small budget does not hold under a flood

The queues between the parts have fixed lengths, and a large message is copied at each step. With 512 MiB, a flood leaves up to 550 MiB *live*, and no limit can help.
Our first version left out an eighth there too. The collector then took 47 s of processor where it had taken 15, and the peak was 566. So the part for bursts now begins above 512 MiB.

We also tried charging each request for two more copies of its body. Two nodes of three then stayed at 435 MiB, and the third reached 528 and 513. We left it out.
A node that must stand floods of such messages needs 1 GiB.

## Giving back the write buffers

[At rest](57-what-an-idle-node-costs.md) a node kept two write buffers, each a thirty-second of `--memory`. Pebble cannot shrink them, and every part holds the open store, so reopening it would be a restart.
But a buffer that nobody has written to is not resident. `RenewBuffers` holds the old ones with iterators while it flushes, so that Pebble allocates new ones.

| Resident MiB on three nodes, 145 s after a load | Before | After |
| --- | --- | --- |
| `--memory 1GiB` | 125 (mean) | 51 to 56 |
| 4 GiB, the default | 323 to 329 | 60 to 65 |
| 1 GiB, built with cgo | | 54 to 59 |

Three things went wrong on the way. The first two are why it looks at what is resident, rather than counting flushes.

- One node of the first six kept 83 MiB. Go skips clearing a new buffer only if *all* its pages come from the system. We then saw it clear one in 216. Such a buffer is now replaced again.
- The test got nothing back. Pebble's queue of buffers is a slice that is cut from the front, and its array still pointed to the old ones. More flushes move it on.
- With cgo a node kept 139 to 161 MiB, since glibc holds on to what the cache frees. It is now told to trim.

All this waits for two minutes of rest. Until then a node with 1 GiB keeps 250 to 300 MiB.
