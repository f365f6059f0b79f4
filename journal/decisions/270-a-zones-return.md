# A zone's return

## The problem

When one zone of three came back from 22 s of silence, waits were longer than while it was gone ([247](247-the-new-engine-measured.md)). Nobody had profiled that.
The instrument is `keelhaul drill peak zone`. **The target, 100,000 events a second at a p99 of 25 ms, is still missed.** At 70,000 the return now costs little more than the outage.

## Who pays

`perf` on three nodes of a core each, at 16,000 events a second, in percent of a survivor's core:

| | All up | Zone down | Catching up |
| --- | --- | --- | --- |
| Turns | 13 | 20 | 20 |
| Copying the absent replica's entries to the tree, and flushing those | 0 | 4 | not told apart |
| Serving fetches | 0 | 0 | 8 |
| Writing answers to peers | 3 | 1 | 4 |
| The admission queue's rounds | 0.5 | 0.6 | 2.3 |

The zone fetched at about seven times the rate of the writes. With the data on a tmpfs the return hurt as much, so the processors are the cause, and not the shared disk.
Heirs were already even: on nine nodes, each survivor took 6 to 9 of the 42 shards.

## First guess: the returning node is the trouble. Wrong

The routes named the preferred replica as soon as it was alive. So a third of the load went through a node that was busy catching up, which forwarded it, for 14 s. And a node took one shard back while it fetched others.
We had the Go client follow the host that answers name, had the routes pass over a node that is behind, and handed nothing back until the whole node had caught up.

Nine nodes on 32 cores of an AMD EPYC, 40,000 a second, an outage of 18 s. These and the first half of [271](271-the-longest-wait.md) are the change:

| After the return, ms | Without | With (3852eab0) |
| --- | --- | --- |
| p99 | 110 (a noisy host), 40, 45 | 69, 68, 63 |
| The worst second's p99 | 173, 86, 89 | 120, 148, 144 |

**That was worse.** It is the survivors who are short of time, and now they kept all the hosting for as long as they served the log. Forwarding, it turned out, is cheap.

## Second: limit the copies

The admission queue lets background work fill every idle moment, and a node without idle moments has long waits.

| Option | Outcome |
| --- | --- |
| Read the log with an iterator | Not built. Of 5.3% for loading, 4.1 is reading and unpacking blocks, which it would not save. |
| Keep the log's segments, and copy nothing to the tree | Not built. It would save the 4% above, and the compactions of those rows, but needs an index that outlives a restart. |
| Steer the rate by the time of a commit | Not built. It needs a base time, which far zones and the outage both shift. |
| A fixed rate | Not built. Too slow for an idle cluster, and a busy one could outrun it. |
| **Over 60% of the processors, 2.5 times the node's own writes** | Chosen. By itself, on three nodes at 13,000 a second, the return's first seconds had a p99 of 73, 115 and 48 ms, against 113, 213 and 165. That is one run each on a busy machine. At 16,000 one run was worse, with waits of 2 s, while a flush was due. |

A node that catches up within that limit has time to spare, so it now refuses shards only while it too is over 60%.

## Third: one shard after another

On nine machines of 8 cores, at 150,000 a second with a cut of 90 s, the limit alone failed: the median second's p99 was 35 ms before, 99 during the cut and **179 after it**.
The survivors were at their limit already, and catching up added 0.6 of a core to their 4.2. The returning nodes were mostly idle. Their replicas took turns, so the first shard went back after 55 s, and most after 75 to 90.

So replicas now catch up in order, first those that the node is to host. And a replica's lag after an absence no longer counts as lateness, which had kept its shard away for up to 10 s more.
Each has a test under virtual time. Neither was timed by itself.

## All together

Nine nodes on 32 cores at 70,000 a second. To fit the time, the drill was shortened: 500,000 keys, and 4 s before, 14 s down and 14 s after. "Without" is 0b558d2c with the changes of this entry and of 271 switched off.

| ms | Without | With (dc8bf63f) |
| --- | --- | --- |
| p99 before | 50, 30, 22 | 20, 26, 16 |
| p99 down | 82, 37, 31 | 33, 35, 28 |
| p99 back | 116, 71, 69 | 42, 34, 36 |
| Its worst second | 202, 112, 111 | 67, 46, 62 |
| Longest wait | 2,048, 1,966, 1,909 | 1,704, 1,950, 1,819 |
| Time stolen by the host, s | 92, 161, 116 | 81, 31, 3 |

The host stole more from the runs without, which flatters the gain. Within each run, the return's p99 was 1.4 to 2.2 times that of the outage, and is now 1.0 to 1.3 times. No answer was wrong.

**The cost** is that a shard stays a replica short for longer at the peak, perhaps for longer than the outage lasted.
**What stands in the way** is the outage itself: two zones must do the work of three, and they miss 25 ms at 70,000.

## A long outage

An event takes roughly 500 bytes of log. At a million a second on 36 nodes, 90 s would be nearly 4 GB on each, and the limit was 2 GiB: every replica would have needed a snapshot of its whole shard. The limit is now 8 GiB, within the disk's room as before.
A start reads all the log that it keeps, so a survivor that restarts during a long outage takes longer. We did not measure that.
On three nodes at 10,000 a second, one that was killed for 90 s caught up in about 25 s.

## The rest of a week

Single runs on a busy machine, with a core to a zone, so they show stalls and do not settle 50 ms.

| | Seen |
| --- | --- |
| A rolling deploy of three, at 10,000 a second | Seconds' p99 of 25 to 100 ms, beside 18 to 41 before. An earlier run at 11,000 had a wait of 1 s. |
| One of six drained, at 6,000, before the limit on copies | Up to 179 ms. |
| A deploy, and a fourth node, at 70% of saturation | **Missed by seconds,** but so was the time before either began. Saturation had been taken over 10 s of an empty store. The drill now takes 30 s, and these were not run again. |
| A killed node's return across 30 to 70 ms, twice, at 12,400 | The longest waits were 1.2 and 0.6 s. A stall of 3.2 s that had been reported did not recur, and is not explained. |
