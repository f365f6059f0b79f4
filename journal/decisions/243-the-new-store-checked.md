# The new store, checked by somebody else

The memtable, the [sorted runs](226-history-and-receipts-in-sorted-runs.md), the entry reader, the skipped read of a head and the log's sum were read, and then run on real processes.
The search was for lost rows, rows that come back, and ids that are taken for new. It found none. It found that the store's own work could fill every disk.

## The method

Nodes had `--memory 256MiB`, the least, so each wrote hundreds of run files in a minute. They shared four busy cores.
Batches of payments and fees had random ids, a quarter of them for six actors. Some had bodies of 5 to 30 kB, and one send in eleven repeated an acknowledged id.

A check sent every acknowledged id again, and expected its first position. It compared each actor's position, sums and history, bodies included, with what was
acknowledged, and the accounts' charges with the fees. After damage it repeated 15,000 ids and not all. The scripts were not kept.

## What held

Each run took one to four minutes. Those with two counts were repeated on the last build, which reuses the runs' buffers.

| Faults | Acknowledged sends | Seen |
| --- | --- | --- |
| 18 kills just as a run's file appeared, 3 of them of all nodes. Then each node was wiped, and killed twice in its rebuild. | 439,600; 445,600 | |
| That cluster's backup, restored to other shards with a kill | the same | |
| Folders of `3d76f26`, killed under load, and 15 more kills from the adoption's start | 377,600; 289,600 | Also checked with each node stopped, by 20,000 ids |
| Run files with flipped bits, zeroed, given another's bytes, cut in half or removed, each on a running and on a stopped node | over 259,600 | The node set its disk aside and was rebuilt, 10 times of 10. Removed files that were open were missed only at the next start. |
| Flipped bits on all disks, then `recover`: four clusters of three, and one of one | about 70,000 each | Each actor was whole or gone. Some were gone only when the plan listed lost slices. |
| A tmpfs filled under load 9 times, twice on all nodes, with starts on the full disk | 454,400; 769,200 | No disk was condemned |
| A retention of 14 s, 22 erasures, 12 kills, and growth to five nodes | 566,800; 521,200 | History expired with no gap, and the ids stayed |
| Growth to seven nodes, with 16 kills around two rounds of splits | 222,400 | |
| Erasures in upgraded folders, and two nodes killed in their purge | 81,200; 80,400 | Some 260 erased bodies were in no file 90 s later |
| A backup of 29 s under load, so that windows were evicted, and its restore | 286,400 | The cut had all earlier ids, and none of 30,000 later ones. A node's peak was 108 MiB. |
| The race detector, with backups, erasures, expiry, readers and a wipe | 95,200; 62,800 | No race |

## The find: rewriting under a snapshot filled the disks

A Pebble snapshot keeps only the rows that have since been replaced. A view of the runs keeps whole files, and a backup holds one for hours.
A merge then frees nothing, and neither does the adoption of old rows, whose deletion the snapshot hides. Yet each step was allowed half of what was free.
A purge, too, kept all the files that it had replaced until something else saved their list.

This came from reading. Of a reserve of 16 MiB, merges left 1, the adoption 2 and a purge 12: see `sorted_room_test.go`.
The upgrade's last step is a backup, so the documented procedure met it. On disks of 800 MiB that were 57% full, with no load:

| | Least free, MiB |
| --- | --- |
| Upgrade and backup, three nodes | 0 on each within 13 s. All exited, and could not start again. |
| Upgrade with no backup, one node | 332, from 348 |
| Upgrade and backup after the fix, one node | 335, from 343 |
| The same on three nodes, sampled for the backup's first 20 s | 352, from 352 |

The fix is the commits from "Leave the reserve alone while a snapshot keeps the runs' old files" to "Never let the adoption of old rows touch the reserve".
Pebble's own compactions under a snapshot are still not checked for room, as in earlier releases. That was not tried.

## Wrong guesses

- That a fetch could name a sum of zero after a truncation, and so condemn a sound follower. It is checked again under the lock.
- That forgetting ids would cut the runs into millions of pieces. It deletes rows, and not spans.
- A first run with the race detector reported 500 short histories. Its retention was 70 s, and the check had not been told.

## Worth knowing

`recover` surveys the disks that were set aside, but not a running survivor's. In all four clusters of three, the survivor had damage that nothing had yet read.
It stopped after the first recovery, and a second one, which drew on all three disks, was needed.

## Not tried

Loss of power, since a kill loses no unsynced write. Read errors and stalls of a device. Stores over 500 MB, and so long merges.
`ForgetID`, `KeepIDsAfterEnd` and `ShortenRetention`, which Parcelwise does not use. Folders of earlier releases than `3d76f26`. A real fork of the log.
