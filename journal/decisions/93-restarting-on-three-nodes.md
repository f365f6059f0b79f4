# Restarting on three nodes

## The problem

A restarted node needs the word of half of the roster that its disk is [no old copy](26-old-disks.md).
On three nodes that is both others. So with A down, a restart of B stopped the whole cluster, although
B and C are a majority. And after "kill all, wipe one" the two good disks waited for an operator.

Our tests did not miss this: they asserted it. Chaos and the audit checked that the nodes waited, the
simulator left such storms out, and the documents listed it as a limit. Nobody held that limit against
the promise that a node restarts with no operator.

## What can tell a disk from its copy

Nothing on the disk can, since a clean-stop marker is copied with it. Two things are not copied:

- **The machine's memory.** The sync number is also stored in a mapped page on a tmpfs, after the sync and
  before the number leaves the node. A disk that is behind its page is old. This serves until a reboot.
- **A peer's memory of having said yes.** A node that stops cleanly names one peer in its last sync. That peer
  lets the disk go on from that number once. This serves for a planned reboot.

`internal/witness/three.go` has the rules and the argument. Other sizes need as many peers as before,
and use the page only to convict.

## Holes in the first sketch

The sketch was: page and any one peer, or else a token left with one peer. These were found by thinking
it through, before it was built. Each has a test in `three_test.go` or `rundir_linux_test.go`.

| Hole | Closed by |
| --- | --- |
| B stops, leaving a token with C. It restarts on its page and A's word, and commits with A. Later a copy from that stop comes back after a reboot, and the token is unspent. | After a designation, the page too needs that peer. |
| The disk is copied to a new machine and runs there. What was left behind still agrees with its old page, and C has heard no later number. | Each question is a *claim* to go on from a number with a page. Peers save it before their answer counts, and grant a number to one page only. The token became a case of this. |
| A copy from the new machine is brought back to the old one. It is ahead of the old page, as after a crash. | The disk names its page. |
| The token's holder crashes, or its disk goes back. | It holds nothing until asked, then saves the claim in a numbered sync, and must itself be trusted. |
| All disks are restored from a cold backup. Every page convicts its disk, and the cluster sets all its data aside. | A page convicts only when a majority is trusted without that disk. A majority that is behind its pages is taken for a restore. |
| The page is on a disk, and a power loss leaves an old version. | `--run-dir` must be a tmpfs. |
| Another user writes the page, or two containers share its name. | A private folder whose owner is checked, and a lock. |
| Each data folder that a test ever made leaves a page behind. | A starting node removes the pages of folders that are gone. |

## When to designate

The first hole is not an accident of this design. If C alone may clear B without a page, then A alone may never
clear it, for C could not tell a first restart from a second. So a clean stop must choose:

| With both peers up at the stop, and one lost before the start | The process restarts | The machine reboots |
| --- | --- | --- |
| Designate nobody | Always recovers | Waits |
| Designate one | Waits half the time | Waits half the time |

We designate nobody, since a process restarts far more often than a machine. This is reasoned, not measured.
With one peer down already, the node designates the other. It asks them directly, because gossip takes
seconds to notice a power loss.

## Measured

Seconds from the second fault until 32 actors had each answered a send, on three real processes, with data on
a tmpfs. Ten runs each, on a machine with a load of 50 on 32 cores. Before, all three waited without end.

| | Median | Range |
| --- | --- | --- |
| One down, another killed and started | 1.6 | 1.4-2.8 |
| One down, another has a planned reboot (its page is deleted) | 2.2 | 2.1-2.6 |
| Kill all, wipe one | 1.5 | 1.4-1.5 |

1.2 s of each is the old wait for a silent replica peer, which may know better. On that machine's shared disk one run in
fifteen took 13.0 s, and a chaos run of 105 faults had a worst wait of 14.4 s. In the latter, the two nodes on that disk took 7 s to
start, and the wiped one, on a tmpfs, 0.2 s. We take both for a busy disk, but did not trace them.

With the page's check broken, the simulator loses acknowledged messages. The claims guard against
runs that it does not draw, so only their own tests catch those.

## What is left

[Later work](../bugs/recovery/bug-old-copy-and-old-peer.md) closed the window below by giving up the designated peer, and a restore of most disks [now waits for an operator](../bugs/replication/bug-most-disks-old.md).

Three cases wait while a node is down: an unplanned reboot; a planned one that began while both peers were up; and
a start without the designated peer.

One window is new. An old copy can now pass with one peer, where it took two. It must have lost its page, or be beside a page
that was left on another machine, and **that peer's disk must have gone back too**: to a copy from before it saved a claim while
it was itself starting, or to a disk that had been replaced on another machine.

A snapshot of a whole virtual machine restores the page and the process with the disk. No check at the start ever saw that.
