# Real faults

`keelhaul chaos` is described in [docs/chaos.md](../../test/chaos/README.md). All figures
here are from one 32-core machine that was heavily loaded by other work.

## Leaving nothing behind

A fault test that is itself killed tends to leave stopped processes, firewall rules
and mounts. Here the namespaces have no names and the small disk is mounted nowhere:
each is only a file that the test holds open. Nodes get SIGKILL when their parent
dies. We killed the command in the middle of a run, and all three nodes had died a
second later.

## Two scenarios that were wrong

**The full disk did nothing.** In all three of its first plays the node ran on for
10 s with no free byte, presumably on log space that it had reserved. The scenario now
sends large messages until the node exits, and fails if it does not.

**The amnesia trap asked for too much, and was not armed.** It made a replica lag by
killing it, and then wiped another. Two three-node clusters never came back. The
restarted laggard needs both other disks to say that its own is current, and one was
gone, so it waited and said why. That is the [price](26-old-disks.md#the-price) of
promise 6 and no bug; but a waiting laggard also stands for no election, which was
the point of the trap. The laggard is now cut off instead. The old sequence stays as
`vouch`, which requires the wait, ends it as an operator would, and checks that nothing
was lost.

## What it found

**Charges waited for the heal of a partial cut.** With a host cut off from two of its
four peers, 89 charges were late, the worst by 23.5 s, while both shards worked. The
simulator had found the same; the fix is the router's detour.

**A lossy host kept its shards.** With 27% of its packets lost, messages waited up to
13.4 s. That is within the promise, but only just. The leader already tried to hand
over. The journals showed why that was slow: in one shard it lost its quorum and won
the next election too, and later nothing committed for 7.5 s. A hand-over needs three
trips over the bad links, and the beats that trickle through meanwhile keep the
followers loyal. Now a limping leader also stops beating and campaigning for 4.5 s.

The longest delay in each run of `limp` (three nodes, 20% to 50% loss for 20 s):

| | Runs | Median, in two batches | Over 9.5 s | Worst |
| --- | --- | --- | --- | --- |
| Hand over only | 56 | 5.9 s, 6.3 s | 5 | 12.2 s |
| Also stand back | 56 | 5.8 s, 6.0 s | 0 | 9.3 s |

We expected the median to fall, and it did not. Only the tail moved, and on few
samples. Loss remains the fault that comes closest to the limit.

## A thousand faults

With both fixes, `keelhaul chaos --seed 100 --faults 1000 --clusters 8` injected 1,017
faults on 24 clusters in 9 min 57 s, under 1,551,604 messages. Every check held. The
longest wait was 7.7 s, the latest charge 7.5 s and the latest timer 6.4 s, and a
cluster was whole again at most 7.3 s after a lost disk came back.

## Two failures that were the machine's

Two clusters lost a node in the same second to a SIGKILL from an unrelated script.
Another time the whole machine stood still for 181 s, and all eight clusters reported
waits of three minutes; their histories have no call or return in that time. The checks
make no allowance for either. The limits are real time, so read the history before
believing that a failure is the machine's, and before believing that it is not.
