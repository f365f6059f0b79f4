# A machine that was reverted with its memory voted at once

`running_node_is_never_checked`. A disk was checked only as its node started. A process that had gone back in time with its disk elected
a replica that lacked ten turns, although that replica held a higher number for it.

Each Raft message now carries the highest number that its sender has seen from the receiver. A node that has not gone so far takes its disk for stale
before it acts on the message, and is rebuilt. In the other direction, a peer drops a message whose number is below its mark as of
the connection, or is from an earlier [boot](bug-snapshot-during-a-cut.md), and tells the sender. See `internal/replication/revert.go`.
To compare with the present mark would be wrong, since gossip overtakes messages.

The tests are `TestBugRunningNodeIsNeverChecked` and `TestRevertedNodeIsToldBeforeItCountsAVote`.

It costs up to 9 bytes and three map reads for each message; the time was not measured. After a reconnection a few queued messages may be dropped, which Raft repeats.

If every replica that it reaches has missed all its later writes, a reverted machine still votes. It is then exactly like one that was paused, and that must go on.
To treat each pause or cut as a reboot would stop a shard whenever one replica is down and another stutters. This stays open as `reverted_without_a_witness`.

**Attacked.** The proof holds. Replicas B and C reach each other, C was cut off until now, and A has just failed. Either B was reverted and has lost turns that it
committed with A, or there were no such turns. B's memory and disk are the same in both cases, and so are C's. In the second, promise 5 has them go on.
A clock does not help, since a revert may set it back too. Only the hypervisor knows. Some tell the guest by a generation id, which Keelhaul does not read.
The window is a little wider than was said: a reverted node that makes as many syncs as it lost, before it meets a witness, passes too.

**Attacked again.** No complete fix is possible, but two steps above are too quick.

- Promise 5 does not settle it, since 6 wins. What does is that a process must restart without an operator while another replica is down. A snapshot that is taken while B's process
  is down, and is resumed with the clock running on, leaves B and C exactly as that restart does. The open test is this story.
- A clock can help. If the revert sets B's monotonic clock back, C can see that less time has passed on B than on itself. No cut, restart or pause of a process does that.
  A pause of the whole machine does, and would have to count as a reboot. This would catch reverts under hypervisors that restore the clock, and none under the others.
  It needs a clock that outlasts the process in every handshake, a bound on delay and drift, and a running node that can become unsure. [It was built later](#comparing-monotonic-clocks), and not kept.

**Narrowed.** A count that goes up only when the peer repeats it does without a clock: see [`reverted_after_it_was_heard`](bug-reverted-after-it-was-heard.md).
It finds a revert that a replica in reach has heard past, also if no write was heard of or the syncs have been made up. The open test's story, a snapshot while the process is down, is untouched.

## The hypervisor's word

**What Linux offers.** This is from the drivers' sources and Firecracker's documents, and from looking at one Firecracker guest with Linux 7.3, which has both devices.

| Source | For a process without privileges |
| --- | --- |
| The generation id (`vmgenid`) | Nothing. The driver gives it only to the kernel's random numbers. On the guest it was bound, and no file in sysfs had the id. An event for user space was added in 2023 and withdrawn in 2024. |
| The kernel's log | Closed where `dmesg_restrict` is set, as it was there. It was not read. |
| The count of ACPI interrupts in `/proc/interrupts` | Readable, but it does not say what an interrupt was for, and it goes up only once the guest has handled it. |
| `vm_generation_counter` in `/dev/vmclock0` | It changes before the guest runs again, which is what is needed. Firecracker documents it, with Linux 7.0; no other hypervisor was found to. The guest's kernel was built without the driver. The driver sets no mode, so the device is root's, and `deploy/parcelwise.service` hides devices. |

**Built, and not kept.** In 12 lines, the page saved a counter that the environment supplied. A change spoiled the page's proof at a start, and stopped a running node at its next Raft message, as a moment does.
The open test's story ran on whole nodes in memory, with B's disk and page put back and a made-up counter, 10 times for each row. Two payments were acknowledged, but in the last row one.

| The counter | While A is down | Once A is back |
| --- | --- | --- |
| does not change | B and C serve, and show one | one is lost |
| changes before B runs | B waits | both are there |
| changes after B and C have committed a turn | they serve, and show one | one is lost |
| changes, but B was only saved and resumed | B waits, for nothing | nothing is lost |

So evidence helps only if it is there before the node's first vote. A notice that comes later, as an event, an interrupt or a correction of the wall clock may, is a race.
The counter was not read from a real device, since none was at hand, and no real machine was reverted. With the unit and the image as they are shipped, the code would never run.

**Since kept,** with a reader for the device: see [`restored_machine_votes`](bug-restored-machine-votes.md). It has still not met a real one.

## Comparing monotonic clocks

**Built, and not kept.** It took about 45 lines and four fields on each Raft message. A node sent its machine's monotonic clock, which outlasts the process, with the id of its page.
Its peer sent back the least that this clock could show by now: the reading, plus 99.9% of the time since it came. A delay only lowers that, so no cut or queue raises an alarm.
A node whose clock was more than 1 s short started again as after a reboot. Each story ran 10 times on three whole nodes in memory, with made-up clocks and with one result. A pause was a cut during which the clock stood still.

| Story | For two minutes, while A is down | Once A is back |
| --- | --- | --- |
| B is reverted, and its clock with it; its process was running | B waits | both payments are there |
| The same, but its process was down | B waits | both are there |
| The same as the first, but C restarts before they meet | they serve, and show one | **one is lost** |
| B is reverted, and its clock runs on | they serve, and show one | **one is lost** |
| B's process restarts, or is cut off for 5 s, or its machine is paused for 0.5 s | they serve | nothing is lost |
| B's machine is paused for 2 s | **no answer** | nothing is lost |
| C's clock jumps 2 s forward | **no answer** | nothing is lost |

So it finds some reverts that nothing else does. But with one node of three down, a pause of a sound machine, or one wrong clock, stops the cluster until that node returns or an operator vouches.
A live migration that stops the guest's clock for as long would do the same.

No threshold mends that. A revert that sets B's clock back by some time, unseen by C, leaves B and C exactly as a pause of that length with a stopped clock does. Any rule treats the two alike:
with a threshold of ten minutes it misses every revert to a younger snapshot, and still stops at every longer pause. Pauses and migrations happen without the operator's doing, and a revert is
something that the documents tell operators never to do. The hypervisor's counter does not have this fault, since it stays the same through a pause.

**What is left.** Where the hypervisor says nothing and lets the clock run on, the proof above stands. Where it says nothing and sets the clock back, the only fix is to count every pause of a machine as a reboot. We know of nothing else to try.
