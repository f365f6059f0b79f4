# 710. What a snapshot may hold

## The problem

A backup and a base of the archive read a snapshot of the store, for minutes or hours. One bit told the merges that a snapshot was open, and each then had to fit whole into the room beyond the reserve.
That also stopped the merges of runs that were written after the snapshot, whose rows were nearly all dead. Disks of 1 GiB with 145 MiB of data filled up, and nothing ended the backup.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| End the backup near the reserve, and nothing else | A busy cluster would never finish one. |
| Merge the runs that are newer than the snapshot, by their numbers | A merge writes into its oldest run, so a number does not say which files a snapshot has. |
| End every snapshot on a disk that is near its reserve | A full disk could give no backup, which may be the way to a larger one. |
| **Count the pinned files, and end a holder by the room that it has seen go** | Chosen. |

## How it works

A snapshot pins the files that it has. A merge needs room for one file as ever, and beyond that only for the pinned bytes that it has yet to read. If those do not fit, it takes only the newer runs.
So a snapshot costs at most a second copy of what it pins, however much is written meanwhile.

That copy may not fit, and Pebble keeps whatever was deleted after the snapshot, such as the logs for an absent node. So a backup's cuts and a base are *holders*, which the disk ends once it is near its reserve and half of the room that they found beyond it is gone.
One that found the disk full goes on until half of what was free is gone. Only the node that is short drops its cuts, and the backup reads from another replica. After a base has given way, the node begins none of that kind for 30 s.

With the tester's script the disks went from about 250 MiB to 589 at most, where they had passed 900, and none of 772 sends was refused, where 346 to 457 had been. That is one run.

## What is left

- A backup that has given way on every replica of a shard fails, and is not repeated by itself.
- A shard's copy for another replica is no holder. It pins only its files, and ends as before when its log outgrows the disk.
- A backup that begins on a disk that is full already delays the room that expiry would give back.
