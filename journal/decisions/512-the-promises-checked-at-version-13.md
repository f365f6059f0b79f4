# The promises checked at version 13

The host's lanes, replication's rounds, the memtable, the plain HTTP path and the containment of crashes were all rewritten in one round.
Somebody who wrote none of that recorded what clients sent and got from real processes, and checked the record against [the promises](../../test/record/PROMISES.md).

**No answer was wrong, and nothing acknowledged was lost or repeated.** One wait passed 15 s, as it does on the last release.

## Method

All runs had four cores of a crowded machine, so their times are no benchmark. Each ran once.

- `test/record` and `lab chaos`, as the list of promises describes them.
- A second recorder, which is not in this repository. It replays every actor's history through a model of its application: state, collections, mail, timers, calls, erasure, indexes, watches and the feed.
  Three things were added to it. A Go client floods 50,000 keys, of which the busiest gets 6%. Some dozens of plain HTTP callers count on keys of their own.
  Each of their replies must be exactly the key's count. And nodes can begin on `5002eb52`, be upgraded one by one, and go back.

Power is lost on ext4 over a loop device, which drops all that was not synced.

| Commit | Nodes | Faults | Modelled attempts | Counted, Go and HTTP | The flood's longest wait |
| --- | --- | --- | --- | --- | --- |
| `a8f119ac` | 3 | Upgrade and rollback, kills, empty disks, power loss of one and of all | 79,000 | 137,000 and 18,000 | 3.5 s |
| `f137a403` | 3 | Power loss of all, an old disk, pauses, kills, cuts | 105,000 | 551,000 and 42,000 | 2.8 s |
| `2fe68f1a` | 3 to 4 | Upgrade and rollback with large states, growth, a backup and its restore | 96,000 | 526,000 and 28,000 | 3.7 s |
| `5d3f421c` | 5 to 6 | TLS, many erasures, slow disks, a kill beside one, a drain | 98,000 | 434,000 and 28,000 | **20.0 s** |
| `5d3f421c` | 3 | Only kills beside a slow disk | 37,000 | 72,000 | **19.5 s** |
| `2a42113b` | 3 to 4 | Fatal messages, kills of all, power loss, deploys; mostly in workers | 113,000 | 355,000 and 25,000 | 3.3 s |
| `92abe4fe` | 3 | One kill and the return, which started no worker | 54,000 | 361,000 and 14,000 | 0.2 s |
| `482fd8da` | 3 to 4 | TLS, upgrade and rollback, pauses, cuts, empty and old disks, power loss | 121,000 | 476,000 and 35,000 | 3.9 s |
| `482fd8da` | 3 to 5 | The Go client of `5002eb52`, handlers that hang, a retention of 40 s, broken links | 65,000 | 207,000 and 16,000 | 4.0 s |
| `482fd8da` | 5 | Five replicas, two kills at once, a split, failing syncs | 69,000 | 221,000 and 15,000 | 0.5 s |
| `ebec7585` | 3 | Bursts of timers and mail, lost packets, a slow disk, power loss | 75,000 | 456,000 and 33,000 | 2.5 s |

| Other runs | Faults | Messages | Violations |
| --- | --- | --- | --- |
| `lab chaos --faults 24 --clusters 2` at `2fe68f1a` | 43 | 52,000 | 0 |
| `test/record`, seed 511 at `5d3f421c`: tempests, wrong clocks, power loss | 52 | 82,000 | 0 |
| Seed 510 at `47cee6b0`, with `FROM=5002eb52` | 30 | 163,000 | 0 |
| Seed 5 for 100 s at `482fd8da`: old and empty disks | 37 | 259,000 | 0 |

## The brief's promises

| Promise | Result |
| --- | --- |
| 1. Applied once | Held |
| 2. Saved on a majority before anything shows; reads are current | Held |
| 3. One history | Held |
| 4. Order, and timers | Held |
| 5. A minority stops, and actors resume within 15 s | Held, but for the Go client beside a slow disk |
| 6. An old or empty disk catches up first | Held |
| 7. A bad handler stops no others for good | Held |
| 8. Overload ends with its cause | Not aimed at. The second recorder found no node over its `--memory` |

## Findings

- **A Go client's ordered sends wait for the heal** when one node is dead and another's syncs take 0.2 to 1.2 s. That was up to 20 s, while plain HTTP callers got through in under 10 s.
  With nodes and client of `5002eb52` it was 17.6 s. It falls under [`lagging_disk_in_every_quorum`](../bugs/replication/bug-lagging-disk-in-every-quorum.md), and is not mended.
- Within an hour of one death, a replica that is silent at a handover puts all of the new host's code in workers until it answers. That lasted 0.3 to 3 s each time. It is as [530](530-go-in-workers-after-a-crash.md) designed it.
- After the restore, the second recorder reported one parked call, as `key_may_differ`. The documents promise just that, and the recorder is older than they are.

## Not checked

The whole of `make promises`, the edges, the standby, the Python and TypeScript clients, and torn writes. A lost power leaves the kernel's boot id as it was, so the nodes counted each as a death.

## Tests that fail by chance

The seeded tests of eleven packages ran 7,200 times on six other runtime seeds, and ten packages' tests 1,800 times more after most of the changes. Tests that took over 40 s were cut off, and have no verdict.
`test/sim` ran twice on fresh seeds. None failed.
