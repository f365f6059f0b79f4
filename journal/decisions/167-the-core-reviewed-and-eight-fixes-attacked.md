# The core reviewed, and eight fixes attacked

Someone who had written none of it read what changed since `4401034` in replication, membership, the directory, the disk and the transport, as it stood at `9946fe3`.
Eight fixes that had been checked only by reading were then attacked with tests. All ran under virtual time, on networks and disks in memory. Only those that found something were kept.

No lost turn and no wrong answer was found. Three bugs were, all in the directory, and all are fixed:

- [A recovery waited for ever](../bugs/cluster/bug-recovery-counts-a-provisional-seat.md) if a node was lost just as another's disk was replaced.
- [A dead newcomer's request retired its successor](../bugs/clients/bug-dead-newcomer-retires-its-successor.md).
- [A heal after two cuts](../bugs/replication/bug-heal-elects-a-hasty-leader.md#a-second-attempt) had a node's replicas rebuilt although it was back.

## What was run

| Fix | Attack | Result |
| --- | --- | --- |
| `bc1500f`, a leader's spells add up | A cut that takes the directory's majority in two steps. | **Broke.** |
| `854adea`, the roster's single steps | A node is lost while a new disk is provisional. | **Broke.** |
| | Clusters of 3 to 6 nodes are cut at random, half of the time aimed at a change of the roster, while nodes join, are wiped or are removed. Some sides are then lost for good, and recovered. | In 80 runs before the fixes and 300 after, the two sides never both had the lease, and every cluster worked again. These runs did not hit the bug above. |
| `854adea`, replicas that are up to date | Whole nodes grow from 3 to at most 7 in three zones, through kills, power cuts, one-way cuts and slow links. Afterwards every node must show all shards whole and nobody behind, for 15 s on end. | That held in all 120 runs, but **one set a disk aside**. With the fixes 300 of 300 passed. There was no load during the faults. |
| `6f75089`, pages of the table | 40 tables of up to 150,000 rows, with sizes around the edges of a page and of its buffer. Stamps were equal, rising, falling or random. | The pages always added up to `Table.Since`. |
| `f432bbd`, the page's new id | `TestPageKnowsTheLastMemberThatSynced` with 400 seeds in place of 8. | Every verdict was right. |
| `9a451da`, an id used again after a restore | A fee with `ForgetID` is lost by a forced recovery. The cluster is restored once, or twice, and the fee is sent again. | Its mail was parked both times, and nothing was charged twice. |
| `a95139e`, host names in the roster | Three whole nodes with host names, and a resolver that follows them, trade five addresses through kills and power cuts. | In 40 runs none was refused for good or set aside. No copies were involved, and no stale answers of the resolver. |
| `4e9658c`, catching up after a snapshot | Bursts of 4 to 13 MB at half of what the link carries. In a third of the runs the newcomer crashes, and in a third its connections are reset. | In 12 runs it voted within 140 s. Its last life installed at most one snapshot. |
| `6ce77ac`, a leader that keeps pausing | Pauses of 1.1 to 4.5 s, even or uneven, 10 to 250 ms apart, with 3 and 5 replicas. | In 60 runs another led after 4 to 13.5 s, and kept the shard for the rest of the minute. |
| A start that fails | Each operation of a start fails in turn, once or from then on, with `ENOSPC`, `EACCES` or `ENOMEM`. The node is alone or not. A kill or a power cut follows. | After each of 1,874 failed operations the disk opened, with its first and last rows. |

## What was only read

| Read | Question | Why it holds |
| --- | --- | --- |
| `replication/revert.go` | Can `hasForgotten` condemn a sound disk? | It asks only where no change commits without this replica, and not while one is in its log and unapplied. |
| `decided.go` | Can the heartbeat from nobody crash Raft, or commit too much? | Its answer goes to no peer. The entry's term must match, and the replica must have reached the peer's. |
| `feed.go` | Can `feedLimit` hold a voter back for good? | The replica is sent the change itself, and the limit ends when that index is applied, whatever is there. |
| `memory.go`, `disk/debt.go` | Can an applier wait in a cycle? | The holder of the overdraft waits only for compaction, and not on a disk that has failed. |
| `disk/manifest.go` | Can a torn addition be believed? | Only one of the two files is being written at a time, and the copy's pieces have sums. |
| `transport`, bulk calls | Is an answer's memory always given back? | `gone` runs when it is written, dropped, or its connection closes. |

Not attacked: the rules for copies and reverted machines (`descent.go`, `moments.go`, package `witness`), the clocks, and a machine that is really suspended.
