# A power cut that kills one machine

## The problem

After a reboot a node cannot tell its disk from an old copy, so each of its replicas waits until it has heard from the others.
If a power cut kills one machine, every shard that had a replica there waits for ever. The wait is necessary while any disk might be a copy.
What made it an outage of hours was the rest: no node was ready, so a load balancer took all of them out, even where two thirds of the actors could answer;
each node needed a `vouch` of its own; and `doctor` advised `node remove`, which failed.

## What we built

1. A node whose replicas wait is ready after 3 s, if any shard of the cluster is available. `/readyz` tells of the wait in its body, and `?caught_up=true` still fails.
2. `keelhaul vouch --all`, which `doctor` names first. `doctor` advises a removal only while no node waits and no shard is unavailable.
3. The setting `disks-never-restored`, under which a blank page counts as one that agrees with the disk.

Real processes on one machine, 200 actors, one run a cell. All nodes were killed, their pages deleted, and all but one started.

| Nodes, replicas | Actors answering | Ready, before | Ready, by 1 | Commands, before | Commands, by 2 | All answer, after 2 | All answer, by 3 alone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3, 3 | 0 | 0 | 0 | 2 | 1 | 0.9 s | 1.7 s |
| 5, 3 | 80 | 0 | 4 | 4 | 1 | 1.4 s | 2.4 s |
| 9, 3 | 138 | 0 | 8 | 8 | 1 | 1.3 s | 1.6 s |
| 5, 5 | 0 | 0 | 0 | 3 | 1 | 1.5 s | 1.5 s |

The last column counts from the start of the processes. Both times include a pass of reads, each of which waits up to 1 s.
A `node remove` straight after the vouch was refused in two rows, with the advice to wait until no node is behind.

## Choices

- **Ready only if some shard is available.** A node that can answer for no actor has nothing to pass on, and a 503 with the reason is then the more useful answer.
- **`--all` goes through the cluster's own network.** A loop in the command over the nodes' URLs would be less code, but the operator may reach only a load balancer.
- **`--all` leaves out a node against which there is evidence.** A word for all nodes at once should not settle which of two disks is the copy.
- **The setting stands in for the page, and is no automatic vouch.** A vouch begins a boot, leaps the terms and overrules accusers. The setting does none of that, so every check that uses a peer's marks still works.
- **Only a blank page counts.** A machine that is known to have been reverted also starts "as after a reboot", but its page is still there. That is evidence that the operator's statement is false, so it waits as before.
- **Off by default,** since an old copy that starts while its witnesses are down then loses acknowledged turns.

## What is left

Without the setting the wait remains (`reboot_on_three_nodes`). The Kubernetes manifest takes readiness from `?caught_up=true`, to pace updates, so there change 1 gains nothing.
The setting is read from the node's copy of the table, so it cannot end a wait that has begun.
