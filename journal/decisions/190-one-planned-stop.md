# 190. One planned stop, and a folder that waits for its peers

**The problem.** Version 11 changes values, entries, rows and the table at once. To roll node by node we would have had to write both
forms of each. We already had 32 version constants with gates in 13 packages, and the mixed states had bred bugs of their own. So this step needs a
stop of all nodes, and the gates are gone.

The step to version 3 needed a stop too, and showed what is wrong with a bare one. A node marked its folder at its first start. So a
rolling deploy, which is what Kubernetes does unless told otherwise, left that node unable to go back, and unable to join.

**The rule.** A node writes nothing until most of the roster runs the new release, or some peer has converted. It reads the roster
with the reader that salvages condemned disks, which replays the log in memory. The conversion is the creation of one file, whose name
old programs refuse. No row changes, so a crash leaves it done or not done. Rows are rewritten later, by fenced entries.

## How a node learns what its peers run

Only the last was built. The others were rejected by reading the code.

| Option | Why not, or why |
| --- | --- |
| Gossip under the node's identity | Gossip records moves on the disk, by which peers tell a moved disk from a copy. Without them a pod with a new address may pass for a copy. It also takes about a second to stop. |
| Gossip under a throwaway identity | A converted peer would see the name on another disk, and take the true one for lost. |
| Gossip under a label of its own | Converted peers refuse that without saying which cluster they are of. |
| **The transport's handshake, and nothing more** | Its layout is frozen, and even a refusal carries the version, the cluster and the node. So every release answers, behind TLS, and nothing changes in it. The waiting node can say "the earlier release still runs on n1, n2". |

Its cost is that news does not spread. A node calls the addresses in its roster and in `--join`, and counts who calls it. If every address has changed, and each
`--join` names only a neighbour, no node of seven hears a majority. The message then says how many it knows of.

An answer counts for about four seconds. Otherwise two deploys that were each rolled back would add up to a majority.

No rule can keep every way back open: a node may convert just before the peer that it saw is rolled back. It is then one lost disk to the old cluster.

**Recovery.** A plan needs open disks, so to ask for one converts the folder. That is refused while a node of the old release answers. The
other survivors follow within a round, and the node that was asked serves nothing until gossip shows them, or its plan would retire them.

**The table** keeps its old number on the disk. To raise it while decoding would hide how old a disk that was set aside is, which decides whether it may be deleted.
The directory's leader raises it in its first round, and counts a member that is away as speaking 11, since it cannot come back otherwise.

## Measured

Three nodes of `3d76f26` stored **32 million shipments**, in 8.1 GB. The aim was 40 million, which would not have fitted the 10 GB that we had.
The nodes and the load shared four cores of a machine whose load average was 60 to 170. The files were probably in the page cache. The old `keelhaul bench` sent 3,000 events a second throughout, and checked each answer.
Each run began from a copy of the same folders.

| Stop | It took, s | From the start until all were ready, s | Until 96 stored actors had each taken a send, s | Longest send, s |
| --- | --- | --- | --- | --- |
| SIGKILL | 0.4 | 3.3 | 3.4 | 4.4 |
| SIGKILL | 0.4 | 3.2 | 3.2 | 6.6 |
| SIGTERM | 3.4 | 2.9 | 2.8 | 7.2 |
| SIGTERM | 3.6 | 3.4 | 3.4 | 9.7 |

The target was 15 s. In each run none of 111,000 events was lost or answered wrongly. Nor was any of 10,000 stored actors, drawn at random, or of 1,000 of their ids.
We did not read all 32 million. The sweep of old values had done 0.5 to 0.7% when each run ended, after about 40 s.

A clean stop is the slower, probably because each node tries to hand its shards to peers that are stopping too.

## Tests, and what went wrong

`test/released` builds each release from git's history. One program is built on each, and leaves states, items, ids, timers, parked mail and pending calls.
The test rolls one node by mistake and back, kills the cluster under load, upgrades, and restores a backup. It also copies the real folders into
memory, and cuts the power of all three nodes at writes of the upgrade. An upgrade makes about 2,000. CI cuts at about a dozen for each release.
One longer run from `3d76f26` cut at about 1,900 different ones, and none failed. Its time ran out after 91 of its 97 rounds.

- **Deleting a gate can blind a test.** Three safeguards were caught only by tests at version 7, because later mechanisms hide their loss. Those
  tests now take the later mechanism out themselves. Our first attempt at one of them, more walls in the network, passed with the safeguard broken. Only `make sabotage` showed that.
- **We first kept a copy of all disks for every write,** 1,850 of them. The test grew to 100 GB, and the kernel killed it. Now a round keeps about ten.
- We expected the first failure after a restore to be a fault in the old rows. It was the new hold on calls, which the test had not released.
