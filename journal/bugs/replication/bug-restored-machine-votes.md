# A reverted machine voted although its hypervisor had told it

`restored_machine_votes`, a part of [`reverted_without_a_witness`](bug-running-node-is-never-checked.md), of which the rest stays open.

## How it showed

C is cut off. B's machine is snapshotted with its memory, A and B commit a turn, A fails, and B is reverted. B's page agrees with its disk, and C has heard
nothing later, so the two went on without the turn. Some hypervisors tell the guest that it runs from a snapshot, and the node did not look.

## Fix

If `/dev/vmclock0` is there and readable, and its flags say that it has `vm_generation_counter`, the node maps it read-only (`internal/env/generation.go`).
By the device's specification that counter changes before a guest runs on from a snapshot, and not at a live migration. The disruption marker changes at both, and is not used.

A change counts as a reboot, and as no more (`internal/disk/generation.go`). The hypervisor does not say whether anything was lost, so it convicts no disk.

- A file beside the page keeps the counter. A start that finds another gives the page a new id, so it is no proof, and each replica [recalls](bug-snapshot-during-a-cut.md) what it may have promised.
- A running node looks before it posts a Raft message, before it takes one in, before it serves a fetch, and whenever a leader reads its lease. On a change it starts again within the process, as after a reboot.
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
specification and Firecracker's documents. The lines in [deploy/README.md](../../../deploy/README.md#virtual-machines) that open the device to the node have not been run.

## Cost

- A machine that is only saved and resumed cannot be told from one that is reverted. With the device it now waits as after a reboot, if another replica is down. So does one that is moved by way of a snapshot.
  Promise 6 wins over 5.
- Two loads from memory for each Raft message, sent or received, and each look at the lease. The time was not measured. Without the device it is one comparison.
- With the device, one more file of 8 bytes under `--run-dir`. Earlier builds neither read nor sweep it, and the page is as it was, so no version is raised.

## What is left

It helps only where the hypervisor keeps the counter, the guest's kernel has the driver, and the node may read the device. That is root's by default, and hidden by the shipped unit and by containers.
A snapshot from before the node's first start with the device is not found out either. Everywhere else the bug is as it was, and `TestBugRevertedWithoutAWitness`, whose machines have no counter, still fails.

## Attacked

By someone who did not write it. Two things were mended.

- **A group's only voter was never checked,** as it commits and reads without a Raft message. A machine that was reverted to when the cluster was one node read 1 cent of 2, and acknowledged a payment
  that was then lost, 5 times of 5 each. The lease now asks too (`TestBugRestoredLoneNodeAnswers`).
- **The page had grown from 32 to 40 bytes under a sealed version.** No harm was found, but a format that gains a field needs a new version. The counter now has a file of its own (`TestGenerationIsKeptBesideThePage`).

| Tried | Result |
| --- | --- |
| The offsets and the flag, against the kernel's header, its patch for the counter, and its driver | They agree. Firecracker's code raises the counter as it loads a snapshot. |
| A file in the device's place that is absent, shorter than 112 bytes, all zeros, or a folder | An error, and nothing is mapped. |
| A sequence count that stays odd | The reader takes one word and never waits. By the driver's source, the read at the start fails after 100 ms, and the node then logs that it runs without the check. |
| SIGBUS | By reading: the driver maps its whole page at once. Only a plain file that is truncated could raise it. |
| `go vet` of `internal/env` for darwin/arm64, freebsd/amd64, linux/arm and linux/s390x | It passes. |
| Real processes, A down: B goes from 9946fe3 to this build and back, five changes, without a reboot | They serve after each. If the counter changes while 9946fe3 runs, the next start of this build waits for A. |
| 8 clusters in memory that grow from three nodes to five and from 8 shards to 32, each with 120 changes of a counter from the first join on | Every payment is there, and all are ready. These machines were resumed, not reverted. |
| Other paths, by reading | A read on several voters needs a Raft message. A snapshot stream has only committed rows. A witness answers from an unchecked disk after a reboot, too. |

Those two mends were attacked in their turn, by reading only, and nothing was found. Without the device the lease is as it was. A count that is left over from an earlier page can only make a start count as a reboot.
A start that cannot keep the count does too. The file is removed with its page, and the sweep does not take it for one.
