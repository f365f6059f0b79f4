# A reverted machine voted although its hypervisor had told it

`restored_machine_votes`, a part of [`reverted_without_a_witness`](bug-running-node-is-never-checked.md), of which the rest stays open.

## How it showed

C is cut off. B's machine is snapshotted with its memory, A and B commit a turn, A fails, and B is reverted. B's page agrees with its disk, and C has heard
nothing later, so the two went on without the turn. Some hypervisors tell the guest that it runs from a snapshot, and the node did not look.

## Fix

If `/dev/vmclock0` is there and readable, and its flags say that it has `vm_generation_counter`, the node maps it read-only (`internal/env/generation.go`).
By the device's specification that counter changes before a guest runs on from a snapshot, and not at a live migration. The disruption marker changes at both, and is not used.

A change counts as a reboot, and as no more (`internal/disk/generation.go`). The hypervisor does not say whether anything was lost, so it convicts no disk.

- The page keeps the counter. A start that finds another gives the page a new id, so it is no proof, and each replica [recalls](bug-snapshot-during-a-cut.md) what it may have promised.
- A running node looks before it posts a Raft message, before it takes one in, and before it serves a fetch. On a change it starts again within the process, as after a reboot.
  A snapshot can fall between the look and the socket, but that message was decided before the snapshot, and is only late.
- A counter that is unknown, then or now, is no change. So an upgrade, a device that is opened or closed to the node, or a move to a hypervisor without the counter raises no alarm.

## Tests

`TestBugRestoredMachineVotes` has the story on whole nodes, with B's process down at the snapshot and with it running. Without the check both lose the turn, in 10 runs of 10.
`TestRestoredMachineFallsSilent` has the three looks, `TestNewGenerationCountsAsAReboot` the page, and `TestGenerationFollowsOnlyTheCounterOfSnapshots` the device's layout.
`TestResumedMachinesGoOn` and `TestNoRestartIsTakenForARestore` look for harm to sound nodes.

Three real processes were also run by hand, each with a plain file in the device's place. The last row was run once, and the others twice.

| Story | Result |
| --- | --- |
| A is down. B restarts from 9946fe3 to this build, back, and forward again. | They serve after each. |
| A is down. B is stopped for 3 s, and its disruption marker changes. | They serve. |
| All three counters change at once. | A payment is acknowledged 1.2 s later. |
| The story above, with B's folder and page put back while its process is down | With a changed counter they wait for A, and then show all 3 cents. With the same counter they show 2. |

**No real device was read, and no real machine was reverted, paused or migrated.** The layout and the rules for mapping are from the kernel's header and driver, and the counter's meaning from its
specification and Firecracker's documents. The lines in [deploy/README.md](../deploy/README.md#virtual-machines) that open the device to the node have not been run.

## Cost

- A machine that is only saved and resumed cannot be told from one that is reverted. With the device it now waits as after a reboot, if another replica is down. So does one that is moved by way of a snapshot.
  Promise 6 wins over 5.
- Two loads from memory for each Raft message, sent or received. The time was not measured. Without the device it is one comparison.
- The page grows from 32 to 40 bytes. It is in no folder and on no wire, and earlier builds map the first 32, so no version is raised.

## What is left

It helps only where the hypervisor keeps the counter, the guest's kernel has the driver, and the node may read the device. That is root's by default, and hidden by the shipped unit and by containers.
A snapshot from before the node's first start with the device is not found out either. Everywhere else the bug is as it was, and `TestBugRevertedWithoutAWitness`, whose machines have no counter, still fails.
