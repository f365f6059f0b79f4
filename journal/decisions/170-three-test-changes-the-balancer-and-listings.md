# Three test changes checked, the balancer attacked, and a flood of listings

By someone who wrote none of it.

## The changed fault tests

| Commit | As strict? | Can it fail by chance? |
| --- | --- | --- |
| `89d89bd` | Yes. The transcript is byte for byte what it was before `7fb0fee`, and wants two more moves. | No. It has no clock and no chance, and passed 20 runs. |
| `8e677c7` | Yes. It only adds seeds. Those from 3,000,000 on were huge ones before, but no target or test named any. | No, since they are played only when named. So they guard nothing unless somebody does that. 3,000,001 to 3,000,006 held. |
| `e5ff01a` | Yes. The assertions are the same, and `make sabotage` still has the vouched copy's test fail when its safeguard is broken. The story with 30 payments is now a test that must pass, for the copy that was restarted. | Not that we saw. The vouched copy's test passed 27 runs of 27, and the story with 30 passed 18 of 18. The open bug showed in 8 of 8, and is marked `sometimes`. |

Two later changes were read, and not run, by someone who wrote neither.

| Commit | As strict? |
| --- | --- |
| `4dff77a` | Yes. No check, limit, seed or draw changes. It syncs only the copy, only under `-disks`, and while that node is dead. The copy is as old as before, and what the node writes afterwards can still be lost. |
| `95cccb9` | Yes, for all that a peer posts: `bothCurrent` ends a refusal, and `group.receive` a recall, before Raft. Every message that `decodeMessage` checks is still tested. **But an answer to a fetch does not pass `bothCurrent`,** so one that was marked as a refusal reached Raft unchecked, and the test no longer objected to that. No release sends one, so it took a leader that lies. Such an answer is now dropped, as is one that is marked as a recall or as missing. `TestBugRefusalAnswersAFetch` fails for all three without that. |

**Attacked.** Someone else read the dropping of such answers against `4401034`, `8ebcda1` and `9946fe3`. In each, as now, the answer to a fetch is empty or comes from `appendAfter`, which sets none of the three marks. So no honest answer is dropped.

Another test could fail by chance: `TestSteadyConditionsComeToRest`, in roughly one run of a hundred, for [a fault of the balancer](../bugs/replication/bug-returned-shard-leaves-again.md) that is older than `6c9203f` and is now fixed.
The ten other tests that use `rapid.Check` passed 5,000 cases each.

## The balancer after `6c9203f`

Its model was given 1,500 clusters of three to five nodes, 20 to 80% busy, with one or two shards flooded by reads for 20 minutes, steadily or every other minute.

| Clusters in which | Without it | With it |
| --- | --- | --- |
| A shard moved more than once | 13 | 0 |
| More turns were served at the end than before any move | 801 | 943 |
| Fewer were | 223 | 167 |
| A node was left with more turns than it can take, not counting the reads | 119 | 177 |

So it does not flap, but **it can overload the taker**. The limit is on what a node hosts before a move, and is a multiple of a usual load, not of a capacity, which nobody knows. That was so before, in clusters that are 80% busy.
Now it also happened in ten that were 60% busy and one that was 40% busy. We kept the change, since more clusters gain by it and fewer lose.

On three real nodes with a core each, 400 connections read one actor's history for 70 s. Its host gave up its three shards after 12 and 16 s, and nothing else moved in 95 s.
Of 8,496 sends beside that, 24 got 429 and the rest were served. That was one run, and it does not show that this commit's rule was the one that decided.

## A flood of listings

Three real nodes with `--memory 256MiB` shared four cores with the clients, and had 5,000 actors with keys of about 245 bytes. Keys of control characters make a page of 1.4 MiB.
Each flood took 20 s, beside 400 sends with a time-out of 5 s. Slow readers waited 5 s before they read a page. Each row is one run.

| Connections | Page | Highest peak of a node | Sends served | 99th percentile |
| --- | --- | --- | --- | --- |
| 600 | 263 KiB | 120 MiB | 400 | 1.6 s |
| 600 | 1.4 MiB | 170 MiB | 400 | 4.7 s |
| 600, slow | 1.4 MiB | 185 MiB | 399 | 3.8 s |
| 3,000 | 1.4 MiB | 196 MiB | 306 | 2.6 s |
| 3,000, slow | 1.4 MiB | 197 MiB | 274 | 5.0 s |

No node passed its memory or exited. The sends that were not served got 429, but for 20 in the last row that got 503. The nodes ran with `--insecure`, so the flood and the sends had no tokens to tell them apart.

Someone else repeated the last two rows with keys, one token for the flood and another for the sends. These are all the runs.

| Connections | Sends served | 99th percentile |
| --- | --- | --- |
| 3,000 | 400 | 1.8 s |
| 3,000, slow, straight after that on the same nodes | 367 | 5.0 s |
| 3,000, slow, on new nodes | 400 | 1.7 s |

No send got 429, and no node passed 205 MiB. But **in the second run 32 sends got 503 and one timed out**, and a node gave up two shards. The cause is not known: that run did not keep the errors' words, and the third, which did, had none.
