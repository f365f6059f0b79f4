# An index answers only once its executable has checked it

**The problem.** A release can change an index's function and forget its version. The check after a deploy mended that, but queries got old values
until it met the first ([the bug](../bugs/erasure/bug-changed-index-keeps-old-values.md)). To refuse them until its end had been tried and undone: the check visited each actor through its
mailbox, at 46 s a million on an idle cluster, so every deploy stopped every index.

**What we built.** A *survey* reads one type's heads and lists of entries, runs the functions, and notes the actors that differ. Only those get a visit.
An index answers once its survey has ended and its own suspects are mended. The stored format is unchanged.

A replica surveys itself while another executable hosts its shard. The applier tells it which actors change, and it compares those again. A snapshot makes it begin anew.
Until it is level, its node counts as catching up, so `status --check` waits, and no leader hands it the shard. An election pays no heed.
At its fence the new host has at most about 512 actors left, and a query waits up to a second for those.

| Option | Result |
| --- | --- |
| Refuse until the paced sweep has ended | 46 s a million, after each move between releases. Undone earlier. |
| Survey on the host only | What a stop of all nodes still does: queries waited 3.2 and 3.6 s in two runs, for a million actors. A rolling deploy would pay a part of that at each node. |
| Survey a snapshot ahead, once | Not built. It is wrong: the old host goes on writing entries by its own function. And an open snapshot stalls the disk's writes. |
| Survey ahead, and follow the log | Chosen. |

**Figures.** Three processes of Parcelwise with `--index` and a million shipments shared four cores of a busy machine. A count ran every 50 ms through each rolling restart, and every answer was checked.

| Rolling restart at 5,000 sends a second, one run each | Queries | Wrong or refused | Slowest | Each node's wait for `status --check` | Sends' p50 and p99 |
| --- | --- | --- | --- | --- | --- |
| The same executable | 210 | 0 | 154 ms | 4.0, 2.3 and 3.0 s | 2 and 28 ms |
| A new one | 285 | 0 | 153 ms | 10.3, 7.7 and 4.3 s | 9 and 48 ms |

An earlier run, before the last changes, had both restarts under one load. None of its 379 queries waited, but its sends' p99 was 303 ms. We did not find out which restart that came from, or whether from the machine's other work.

The first node's survey of a million states took 8 to 10 s of CPU more than a plain restart, so 8 to 10 µs a state. That includes a goroutine and a timer for each call of the function, which guard against one that hangs.

**What it costs.** Each replica is surveyed, and not only the host's: by the new executable before it hosts, and by the old ones after, in case of a rollback.
While two executables run side by side, followers run the functions again for each changed actor. A state that the new executable cannot index now stops that index, and the error names it.

**Wrong guesses.**

- We first told the survey of changed heads. An aside on a large state writes no head, and may change entries. It is now told of every accepted turn.
- All work first queued for the same few places. A new host's last actors then waited behind other shards' pages, and a query got 503 in the test of an ordinary deploy.
- We first held back only `/readyz?caught_up=true`. The manual paces a deploy by `status --check`, which would have stopped the next node too soon.
- A type's functions ran together, so one that panicked left the others unchecked. After a failure each is now run alone.
- A node without `Isolate` had no digest of its executable, and so had never checked anything.
