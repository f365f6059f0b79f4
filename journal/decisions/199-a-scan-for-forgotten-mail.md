# A recovered shard scans for the mail that it has forgotten

## The problem

A forced recovery takes some shards back while others remember their mail. A lost turn that is taken again sends its mail again.
Up to cluster version 10 the receiver had to notice. It kept stubs, tallies, trails and outlines for every piece, for good, and guessed from them. Many entries of this journal
each add a row or a rule for one more path that a repeat could take, and two bugs stayed open: `recovery_repeats_mail_off_its_trail` and `recovery_repeats_untraced_mail`.
Those rows were 80,000 of the 143,010 that 20,000 fees left.

Yet both ends already count each pair's mail. The difference between the counts is exactly what a sender has forgotten, and the receiver's history says what that was.

## The design

`internal/journal/forgotten.go` has the rules, and `scan.go` the scan. [200](200-the-shape-of-the-list.md) has the choices within them.

Mail and timers carry a root, which is a digest of the client's actor and id. A recovered shard lists what others have had from it beyond what it knows to be delivered.
An equal piece is dropped, and any other with a listed root is parked. If a piece cannot be traced, all is parked.

| Option | Result |
| --- | --- |
| Keep guessing at the receiver | Two open bugs, and the rows above. |
| List the pieces, and only drop equal ones | In a model with made-up actors and repeated recoveries, 1,379 runs of 3,000 applied mail twice. |
| **List them, and park by root** | None of 3,000 in the model, and none of 2,000 on the real code. |
| Take every shard back to a consistent cut | It discards acknowledged turns of sound shards. Not built. |

## What it gains

Three nodes of Parcelwise on four cores of a shared machine, the commit before against the commit after. Nothing else differs between the two.

| | Before | After |
| --- | --- | --- |
| Rows in a backup of 20,000 fees (1,000 shipments, 10 accounts) | 143,010 | 63,010 |
| That backup's files | 3,280,714 bytes | 1,288,966 |
| CPU a fee on all nodes, with its charge: `bench --mix fee=100 --rate 8000 --keys 20000 --distribution uniform --random-ids`, 12 s, three runs each in turn | 516-534 µs | 423-446 µs |

The generator shared those cores, and the CPU includes its final check. The first run of each also gave a median send of 346 ms against 61, since the old commit was saturated at that rate.

The rows that are left are the fee's history and id, and the charge's history. The root and the way add about 35 bytes to that, until the retention ends.
The same 20,000 fees, stored by 3d76f26 and upgraded, had lost their 80,000 rows within 3 s of the nodes being ready. The sweep's own rows of progress stay: 16,384 for each of its jobs.

## What it costs

- **More code, where less was hoped for.** The journal package lost 820 lines and gained 972. With the command, the two routes, the findings and the wiring, the runtime lost 962 and gained 1,625.
  The study had counted only the rule. Paging, resuming, and telling the operator are most of the rest.
- **More mail is parked.** In 2,000 random runs, some was left parked in 196 of 667 whose programs take a fixed course, and in 915 of 1,333 whose programs do not. Each run has up to four recoveries of up to three shards, from replicas of any age.
- **A recovered shard's mail waits for every shard.** With 200,000 pairs, 9 of 32 shards recovered and 4,714 pieces forgotten, on real nodes, the scans ended 5.9 s after `recover`, although two of the three nodes were killed in the middle.
  Each recovered shard reads every pair's count, one page after another, so the time grows with the cluster. Hundreds of millions of pairs have not been tried.
- **Expired history now needs an operator.** The stubs knew a repeat after any time. The list does too, but only if the recovery came within the retention.
- **A cluster that was recovered under an earlier release parks those shards' mail at the upgrade,** until a release. The old rows could still have judged most of it, but only with all of the old code.

## How it is tested

`TestRandomProgramsApplyNoMailTwiceThroughRecoveries` runs the real host and journal on logs in memory, so a shard can go back to any entry in no time. Shards fail over, split, keep uncommitted turns, and are recovered during each other's scans.
It checks that no leaf is booked twice, that none is missing unless it was to come of a turn for mail that was lost, and after a single recovery that the list names such a loss.
The simulator sends fees through rival and abandoned recoveries of whole nodes: 32 seeds passed, and 21 of them had forgotten mail at the end.

## Wrong guesses

- The first random test excused a missing leaf if any turn of its root was lost. With every series forced to 1, which loses mail, it still passed. It now counts the very leaves, and a story covers that case.
- The simulator's own recoveries forgot mail in only 7 seeds of 24, and in none of the three that CI plays: a survivor of a cut is nearly always up to date. The test of fees now begins each round with a replica that has missed some seconds.
- 2 runs of 1,500 found mail untraced with no history expired. The receiver was recovered between giving its count and giving the pieces. That was safe, and parked everything. It now starts again from its new count.
- A release was meant to end with the next recovery, and did so only when that one's scan had saved its first step. Mail could pass a gap before then. It is now bound to the epoch.
