# 711. Rebooted disks wait for their archive

## The problem

If all disks go back to a snapshot, only [the archive](622-the-archive-is-a-witness.md) knows. Such disks served, and gave out positions again, for as long as they could not read it.
Without the archive they cannot be told from those of a cluster after a power cut. So either both wait or both serve, and the manual had promised that a cluster without a standby never depends on its bucket.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Leave it, as a cluster without an archive must | The evidence exists, and a right answer comes before availability. |
| Give every archived cluster [the lease](620-a-lease-on-the-archive.md) | An outage of the bucket would stop a cluster that runs. |
| Wait for a minute, and then serve | That is a guess. |
| Go by the page alone | An operator restarts nodes that do not serve, and their pages then agree. |
| **Wait only if no node can show that it is current, and note that in the table** | Chosen. |

## What failed on the way

At first a node that waited was also unfit to lead, as one without its lease is. No shard then had a leader whose log could be compared, and old disks were let through by a record without a comparison. They now lead, and only do not host.

## What it costs

After a reboot of all machines, an archived cluster is down for as long as its archive is out of reach, emptied or damaged, or until `archive stop`. `disks-never-restored` does without the wait. A copy for a test that is kept from the bucket needs `archive stop` too.
With the archive in reach it waits for one comparison, or for its first record if a shard is down. Restarts, and reboots of one machine after another, need no bucket. Neither wait was timed on real machines.

## What is left

- A cluster with a standby gets its lease by repeating a record, and so still serves for a round before the comparison.
- Disks from before `archive start` know of no archive.
- A node that restarts on the same boot, before the table's note has reached it, takes its page for proof.
