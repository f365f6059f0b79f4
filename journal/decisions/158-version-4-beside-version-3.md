# 158. Version 4 beside version 3

Several formats came to share cluster version 4. Someone who wrote none of them ran it beside `8ebcda1`, which is version 3, and on folders of `4401034`.
Every node was its own process, under the load and checks of `test/record`. Each run was made once, on cores that were 73 to 90% busy. **None had a violation.**

Only `upgrade` is a fault of the recorder. The other steps came from a patch that was not kept: stop one node by SIGTERM or SIGKILL, mostly drop its page as a reboot does, and start the other program.
"Pinned" is `--cluster-version 3`. Seeds 501 to 506 ran on `4fb7b07`, and the others on `e0d75f9` with one later fix to the host.

| Seeds | Story | Faults | Messages |
| --- | --- | --- | --- |
| 502, 509 | From `8ebcda1` by `upgrade:1`, with a node joining. The version rose to 4. | 46, 27 | 48,086, 29,157 |
| 501, 507 | Pinned: all go up, restart, go back, go up again and drop the flag, with cuts and kills between. The version stayed 3 until then, and rose after. | 18, 20 | 95,109, 127,248 |
| 505 | Pinned and mixed: two old nodes join, disks are emptied and made old, a tempest, and all go back. | 31 | 90,439 |
| 506 | Pinned: a backup of three new nodes is restored into old ones, by the new command. | 8 | 61,811 |
| 503, 508 | All nodes of `4401034` are killed, and the new program starts on their folders. | 4, 3 | 47,046, 33,726 |

## What an old node meets while the cluster is pinned

This is by reading, except as far as the runs above reach.

| Of version 4 | While pinned |
| --- | --- |
| Moments; gossip of room and of waits; calls that overrun | Not sent. |
| Marks of derived members | Held back by the host. The load was not chosen to have any. |
| The table in pages | Only a node that asks gets pages. An old one does not ask, and answers a new one's request whole. No table here was larger than a page. |
| The row of each boot's sync numbers | Written at once, and never read by the old program. If that has begun a boot since, the new one disregards the row. The runs rebooted nodes in both programs. |

`docs/upgrading.md` did not list the last two, and now does.
