# The archive is a witness

## The problem

The recorder saw that a shard's log was behind the archive's, or forked from it, and began a new generation, as for a log that had been dropped. So old disks served, and a copy for a test took over production's archive and its standby.

## The rule

The archive has only committed entries, and a survey goes through a majority. So within one count of recoveries, a log that lacks what the archive has is an old copy. The recorder writes nothing, and the table stops that history. The fact ends with the history, so `recover --old-folders` needs no step to clear it.

A vouch explains nothing. It is the operator's word that the disks are not old, and the archive shows otherwise.

## Which side stops

A copy that is level with the archive is not behind. If it writes first, its original is the one that forks.

| Tried | Result |
| --- | --- |
| Whoever writes first goes on | With rare cuts, or after an outage of the bucket, that is often the copy. |
| Every cluster that has just started waits until the next record is 2 s overdue | It passed in virtual time. On real processes, a copy that started a second after its original won the race, and stopped it. |
| Only disks that cannot prove themselves current wait, for 5 s | A restart on the same machine has that proof in its page. So has a copy at its second start, which then stopped its original. |
| **Those wait for 5 s, and the others for 2 s** | Chosen. A cluster that runs goes before both. |

A recovered cluster waits too. If the history that it has given up goes on writing, the recovered one stops.
A cluster that runs, and finds a later history in its archive, does not stop: it may be the original of a copy that was recovered. It writes nothing, and if it has a standby its lease ends.
Nor does one without a standby stop at a fork, if it has been in its majority since its own last record. At first it did, and a copy from an outage of its mount stopped it.

## What is left

A copy that runs while its original is stopped, or before the original's rebooted machines have written, cannot be told from a cluster that has moved. It takes the archive, and the original stops when it sees that.
