# An audit from outside

## Why

The checker and the system grew up together, so they may share a misreading. A second recorder and checker were
written from the promises alone, sharing no code with `test/`, and are kept out of this repository for that reason.
They drive real processes over HTTP: clusters of 3, 5, 6 and 7 nodes, with and without machines and zones, through kills,
pauses, empty and old disks, cuts in one or both directions, and overload.

It can fail. Eighteen forgeries of a real record are each caught, and so were builds without the read barrier and the
lease, without the id record, without the wait for a predecessor, and without the disk's identity and witnesses.

In three passes of about 200,000 to 270,000 successful sends each, no turn was lost, repeated or out of order, and no
read was stale. Outside the overload, no actor that had a majority waited more than 3.7 s. But it found two untruths,
both in answers that our own checker does not judge.

## A 425 is a read

For about a second after a cut, the old host said "the predecessor has not been applied" of messages that the new host had
applied and acknowledged, and even to retries that were themselves applied. That was 8 of 2,920 such answers.
Reads confirm the lead with a majority, and we had not seen that this error is one.

- *Confirm whenever a message is set aside.* Pipelined senders have that happen all the time, for a millisecond.
- *Confirm at the deadline.* No time is left for the round trip.
- *Confirm halfway through the wait,* and answer 503 if that fails. Chosen; the others were not measured.

Afterwards, 0 of 7,403. Test: `TestCutOffHostCallsNoPredecessorMissing`.

## A node came back to life

When a node restarted on an old disk, its peers' `under_replicated` went 32, 0, 32. The zero lasted about 0.4 s, and
zero tells an operator to take the next disk. The checker passed this at first; we saw it on reading the record, and then
wrote the check, which failed on all five records that we tried it on.

Each start of a node is a separate member to gossip, and the latest is the one that counts. The life on the old disk
was convicted and left within half a second. The killed life before it was still listed, as willing, and took its place.

Ignoring earlier lives for good would hide a node whose clock was set back. So a life that has left outranks them for
4 s. Afterwards the check held on all six clusters. Test: `TestALifeThatLeavesDoesNotReviveTheOneBefore`.

## A failure that we put down to the machine

In the last pass, answers under overload came up to 3.9 s after their `Keelhaul-Timeout-Ms`. The machine had a load of about 100 on
32 cores. In the worst 1.9 s, a one-byte sync took 1 s, and the threads of one node, which ran four at a time, stood in the
kernel's run queue for 7.7 s. With the same binaries at a higher priority on the same busy machine, the worst was 0.5 s. So the
time-out needs a processor to keep it, and the check stays as it was.

## The repeat

After what we took for the last fix, someone who had written none of the code ran the audit again, on processors that were not starved.
The time-out held, with 0.4 s over at the worst. But **the node came back to life again**: on one peer of five, `under_replicated`
went 16, 0, 16, with the zero seen twice in 0.13 s. No turn was affected.

Our fix had relied on two rumours arriving in order: a life's word that it has left, and gossip's verdict that it is gone. The record suggests
that this peer got only the second, and a test of the census alone then showed the fault. Now a condemned life counts as having left whenever an
earlier one is still listed. Test: `TestACondemnedLifeDoesNotReviveTheOneBefore`. With that fix and the same seed, every check held,
over 257,145 successful sends. The race is rare, so the test is better evidence than that pass.

We also recorded five more clusters, for promises that the audit had left out. These figures are from the fixed code.

| Under load and kills | What held |
| --- | --- |
| Keys on, rotated in three steps, and a token revoked | 6,754 requests were rightly told 401 or 403, and no forbidden one was served or applied. |
| Watches, resumed through any node | Each gave its actor's journal, whole and once. 191 streams carried on across a change of host. |
| Listings | All 357 had each of 100 standing actors once, and no actor twice. |
| A retention of 14 s | No id or turn went early, with 1,675 repeats in the last 1.5 s. `KeepID` ids outlived it, and others expired. |
| A backup of four nodes, with one killed during it, restored to five | Each history was a start of the old one, with all that was acknowledged before. Tokens rose. Sending the rest again applied it once. |
| Three rolling restarts by SIGTERM | Every exit was 0, and every check held. |
| Growing from three nodes to seven and from 12 shards to 48, then draining and removing three | Every check held. |

One check failed in both runs. At first we changed the document, and later the code. Three forbidden requests in all got 503 where
[security](../docs/security.md) said 401 or 403, from a node that was opening its data folder and served nobody. The first run also showed three mistakes
in the new recorder: it wanted a drained node to be `alive`, left stray sends out of its totals, and killed a node only after the backup had ended.
A fourth correction accepts 422 for cents that are not positive. A second reader found that none loosens a check, though the sends that
wake actors now avoid the checked ones, which is coverage lost. Seven forgeries of the new records were each caught.

Not recorded here: mixed versions, parked messages, collections, `recover`, S3, an interrupted restore, and the client libraries.
