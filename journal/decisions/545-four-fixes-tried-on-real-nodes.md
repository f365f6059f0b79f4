# 545. Four fixes tried on real nodes

Decisions 540, 541, 543 and 544 had run only in tests. Somebody who wrote none of them followed the manual on three processes, each in its own network namespace, with a bank that kept books by idempotency key.

| Story | Outcome |
| --- | --- |
| Two restores in a row, the second to a time at which the first was unsettled | Both late unnamed calls were parked, and `calls settle` without `--all-losses` was refused. Each of five orders was paid once. |
| A restore on `5002eb52`, and then the rolling upgrade, with one node killed | Named calls left. Five of twelve unnamed ones were parked, and none was paid twice. It found the last two problems below. |
| 13 holds under load: 4 with a paused node, 8 with a cut-off one | With a node away each took 4.2 to 4.7 s. No attempt began after the answer. One that had begun before its node's pause arrived later, as the manual says. All 16,410 orders were paid once. |
| One disk lost, one 600 turns behind, and one with a bad block in each large file | `recover` refused, and named four slices. With the flag, 596 of 600 actors had their last turn. With only one table damaged, no flag was needed and all 600 had it. |

## A first answer is read again

[Decision 541](541-an-omitted-enum-needs-a-recorded-writer.md) failed every `Ask` at version 12 whose reply left out an enum, also in programs that had never changed one. That broke the promise that version 12 rolls under load.

**Only a repeat can be of a build that no longer runs, so only a repeat is refused.** A first answer is checked against its host's outline. Through the rolling upgrade, a new client had 8,723 such answers and a client of `5002eb52` had 9,048, with no error and no wrong one. Eight repeats of ids from version 12 were refused.

That gives one case back, `reply_changes_in_a_deploy_at_version_12`, which [decision 561](561-a-reply-is-judged-by-its-own-host.md) has since ended. While a deploy changes the enum below version 13, the outline may come from the other build: by a balancer, or since the host has just changed. `5002eb52` misreads that too.

| Option | Why not |
| --- | --- |
| Demand the outline of the very host, with its token | A host of `5002eb52` gives no token with it, and at version 12 no node may ask another for one. Behind a balancer, sound programs would fail throughout the upgrade. |
| Refuse while the members' builds differ | So they do in the upgrade. |
| Judge by the record of stored schemas | Version 12 leaves replies out of it. |

## A client kept believing that the cluster was gated

Two releases that run as the version rises register one after the other. A client that fetched outlines in between trusted them for good.
It now asks again under each new token of a shard, if a reply leaves out an enum. The question goes to the host, which compares its own forms with the record whether or not they are in it yet. That is one request for each shard and failover. Keyed by slice, as repeats are, it would have been up to 16,384.

## Nobody was told of unsettled books

Only `status` had a line. The alert on parked messages would have fired, with the advice to mend a handler or skip them. `doctor` now has `calls_unsettled`, and there is an alert. In the trial the old command's `doctor` showed it too, once it asked an upgraded node. The steps of the upgrade say it beforehand.

## The calls of the upgrade had the wrong doubt

Version 12 has one doubt for calls, `erased_answer`. So after the upgrade `calls retry --doubt key_may_differ` answered "0 of 0", and the only command that sent them all would also have sent those of erased actors. The stored reason has the true doubt, and the list now shows that. In a second run of that story the command sent all five, and each of the twelve was paid once.

## The lost turn's slice is a known issue again

[Decision 543](543-refusing-to-drop-later-turns.md) made the loss need a flag, and kept no turn. Its own argument shows a cost and no impossibility, so `lost_turn_takes_its_slice_back` has its expected failure back. The refusal stays.
