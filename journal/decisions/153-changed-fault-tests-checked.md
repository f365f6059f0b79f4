# The changed fault tests, checked

A reader who wrote none of them read every commit after `4401034` that begins "Change a fault test", and asked two things: was the old test wrong, and is the new one as strict?
A verdict is from reading the change unless it says that something was run. Commits are named by their subjects, shortened.

No check of an answer was found weakened without cause. **One plan of the audit had stopped attacking, and failed.** No bug in the system came to light.

## Looser, and restored

| Change | What was lost | Now |
| --- | --- | --- |
| forge frames of the log that nodes have | The reason is right. But the audit's `hostile-bytes` sends the forgeries as ids, which may no longer hold control characters. All 17,271 such sends got 400, so no forged id or key was written, and the plan failed. | Every name is a key, where eight were, and ids hold what they can. Run with seed 1, it holds. |
| count a lull's packets with the trials of peers put off | One test needs that. Four others share its rig, and lost the trials too. | They have them again, and passed 20 times. |
| Go on counting a leader's pauses (not marked as a change) | `TestBugHostThatKeepsPausing` got a harder fault, but 15 s for 12, and the plain story went. | Both stories are run, each with its own limit. They passed 20 times. |

## A wait that a fix made necessary

Each old test wanted a node to go on, on evidence that an old copy of its disk would also have. So each was wrong.

| Change | Verdict |
| --- | --- |
| a replica that reboots waits for the other two | As strict. It checks that the node waits and names the absent one, and then all that it did. |
| a planned reboot with one node down waits for that node | As strict. Four tests went with the designated peer that they tested. The simulator excuses the round as an outage, and so allows 15 s from the absent node's return. |
| disks that all went back wait for an operator | Stricter. |
| a node that moves while another is down waits | As strict: the wait is required at each move. Run. |
| the simulator's operator vouches | Vouches only for a kept disk that names a lost one. At first only the round's 45 s bounded how late a node might say that it needs an operator; now it must within 15 s of the heal. A second reader found that sound, but **still looser than at 4401034** in such rounds: the time up to the vouching is excused for all actors, even on shards that do not wait, and their 15 s begin after it. It has [since been narrowed](156-a-stricter-simulator.md) to the shards that wait. |
| the recorder vouches for rebooted nodes | As strict. It asks each node once, just after the heal, so one that says it late gets no help. The 15 s begin after the vouching. |

## The old test was wrong, and the new one is as strict

| Change | Verdict |
| --- | --- |
| cut no power inside a link, in any rig | The hang was the memory file system's. No state of a disk is lost by it. |
| the rig closes a disk only after the test's goroutines have left it | Checked by a second reader. A node does wait for `Maintain` before it closes its disk, so the panic was the rig's. The same steps are cut, with the same checks. A node's surviving disk is copied before the wait, but nodes that are crashed in a loop now go 1 ns apart, so the later ones first finish what takes no time. The erasure test passed 20 times. |
| count the flushes of every life | The same cuts. Flushes that a start makes no longer count, which is stricter. |
| a skip whose host dies before it answers may be told 404 | The documented answer. The excuse is narrow, and has six cases of its own. A paused host counts as dead. |
| the loss of a machine with half of the nodes must be survived | Stricter. It is an expected failure again. |
| do not demand that half of the nodes call themselves a majority | The demand was against promise 5. `TestBugHalfCommits` makes the opposite one. Run. |
| fill the lobbies again | The upper bound is exact, as before. Up to five strangers may now have been closed early, which harms nobody. Run. |
| the delayed copy's requests carry no attempt number | Same faults and checks. `client/bars_test.go` has the case with the number. |
| do not count the test's own wiretap | Same crowd and limit. Run: 3.8 MiB of 8. |
| the disk that a plan cannot use | The same demands. The old one required a loss of turns. |
| waits for rows earn a call only so much time | It adds a bound. The call of 25,000 trips is in the test that it names. |
| one actor's backlog has 15 requests again | Stricter: an old limit is back. Run. |
| a cooled node has 120 s again | Stricter. |
| the rig closes a disk only after the test's goroutines have left it | What survives a cut is fixed before the added nanosecond. The erasure is cut at the same steps. |
| a store without its manifest | The lone marker has `TestLossOfTheEmptyMarkersCostsNothing`. |
| a second restore must say that it restored nothing | Stricter. |
| end some simulated runs with disks that lose their last writes; give those rounds seeds of their own | Additions. Older seeds mean what they did. |
| forge no more frames than fit | 100 for 500, but more bytes, and one would do to deceive. |
| salvage must keep the turns that only a damaged replica has | Stricter. |
| damage the log as a crash leaves it | Records have no zeros, so only padding and unused space are sampled. With every seventh byte flipped it passes too (one run, 30 s). |
| find the log's bytes wherever its segments end | The same demands. |
| the hostile load expects 400 for an id that no header can carry | Keys and timers' names still take the forgeries. |
| the retention audit asks that every id is kept | Stricter. The audit no longer sees an id expire, which `docs/audit.md` says. |
| the edges relied on unknown fields; the rename test sends each message a body that fits it; send only fields that the messages have | The same loads and answers. |
| forged gossip carries the current label; make a new client after a restore; the TypeScript stand-in's position; the rolling upgrade's version | They follow a format or a name. |

## A transcript that records a cost

"The sender's transcripts follow the sharing of a round" is still compared exactly, and near clients do as well or better. Distant ones start more slowly.
At 200 ms the first line's goodput is 25%, where it was 32%. At 800 ms the seven lines average 39%, where they were 43%, with 2,847 refusals for 3,348.

## Changes that were not marked

We scanned the other commits for lines removed from tests. No seed of a fault test changed, and no limit or timing but the one above.

- In `make sabotage`, one row has another seed of the simulator, one is no longer tried there, and several name another test. We did not run them.
- `TestLargeValuesAreNotTooManyToProbe` has 2,000 and 100 elements, where it had 10,000. It injects no fault. The old values still pass (one run), and are slow.
  The same commit dropped the case of a text that a marshaler shows and does not keep.
- The contract's test no longer sends a body of 100 levels. The hostile load and `edges.py` do.
- The recorder allows a 425 while the message *behind* a redelivered one is missing, and in the same commit begins to check that order.
- Thirteen scripts that showed open bugs on real processes went when those were fixed. Each has a Go test in its place, which mostly checks the cause and not the script's own measure.

## The lease's tie-break

It is gone from the code, the documents and the sabotage rows. Two halves both refuse: `TestBugHalfCommits` passes, and `TestBugOneMachineStopsCluster` fails with the words that `open.txt` expects.
The README still said that any one of three machines can be lost, and now gives the condition.

## This check's own changes

A second reader, who wrote none of them, checked the commits that restored the above, and two more.

| Change | Verdict |
|---|---|
| a host that keeps pausing has 12 s again | Stricter: the plain story is back with its limit, and the late follower's is unchanged. Both passed three runs. |
| only the test that times a follower's packets puts the trials off | Stricter: the four others have the rig that they had at first. They passed three runs. |
| a cooled node has 120 s again | Stricter, and both tests passed one run. The product changed to meet it: the first probation is 90 s. |
| the transcripts of that probation | Fair, and still compared exactly. Every move is the same and 30 s sooner. One input changed: the setback's bad sample comes after 60 s, since at 90 s the probation would be over. It still costs 30 s. |
| the audit's hostile bytes reach the disk in keys | Fair, by reading alone. Every forgery is now a key (96 bytes, of 256 allowed) and is written to in each round, where eight were. Ids lose the forgeries, but no node accepts such an id. |
| `memnet` uses a segment's buffer again | Safe, by reading. A buffer goes back only after its segment has left the flight and been copied into the reader's buffer. A lost segment stays in the flight and is not given back, a dropped one is left to the collector, and streams duplicate nothing. The package passed under the race detector. |

## Two later changes

A reader who wrote neither checked these.

| Change | Verdict |
|---|---|
| the salvaging node is surely killed before it has brought its shards in | Fair, and stricter. By reading, nothing in the old form put the kill before the end of the import; its misses were not reproduced here. Limits and checks are unchanged. With the safeguard broken, the new form failed five runs of five. The wrapped file system delays only this test, and `internal/directory` passed one run. |
| the sabotage row "voters tell each other of a change" names a new test | Fair. With the safeguard broken, the old test passed five runs of five, and the new one failed all five for want of a leader. The old test stays, unchanged. The new one fails if its case does not arise, and passed 20 runs under `-race -cpu 1`. |

## The recorder's new faults, and a test that left `make race`

A reader who wrote none of them checked these.

| Change | Verdict |
|---|---|
| the recorder plays several faults at once | Stricter for the old runs, whose seeds, decks and limits are the same. The deadline's new allowance is zero without `-far`. Its `upgrade`, `tempest` and backups [were run](158-version-4-beside-version-3.md), without `-disks` or `-clocks`. One gap, in the new faults only: a node that outlives a failing disk is not held to stay up until its next start, though a panic in its log still counts. |
| the recorder kills a tracer that hangs | Fair, by reading. The hang was `strace`'s. The kill comes 2 s after the fault was to end, and the node's exit code is checked as before. |
| a bulky test of slow actors is left out of the race detector's run (not marked as a change) | Fair. The pattern matches one test, which was new, injects no fault, and still runs in `make test`. Under `-race -cpu 1` it passed once, in 46 s. `TestLargeActorPassesThoseThatHaveBeenSlow` takes the same lines, and stays in `make race`. |
