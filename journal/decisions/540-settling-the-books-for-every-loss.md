# 540. The books are settled only by a word that covers every loss

## The problem

[Decision 410](410-late-calls-wait-until-the-books-are-settled.md) parks a late call that may repeat a lost one, until an operator settles the books. It stored one mark, "unsettled", at the release. Two open tests each paid 900 twice:

- `late_call_before_version_13`. A table of version 12 has no place for the mark, so a release there counted as settled, also after the upgrade.
- `second_loss_settles_the_first`. The word for a second loss cleared the mark of the first.

## The decision

**Store the operator's word, with its history, and not the doubt.** Whatever lacks it is unsettled: a release at version 12, by this release or the last, and each new loss.

**If the cluster has had an earlier loss, the word must name those too:** `calls settle --all-losses`. Without that it gets 409, and a release that knows all its keys settles nothing.
The dates of the holds show an earlier loss. They already pass through recoveries, backups and archives, since version 12.

## Options

| Option | Outcome |
| --- | --- |
| Carry the earliest unsettled loss in the table and the backup | The first plan, and not enough. A recovery keeps the newest table, but takes a shard back further. It can undo the answer that settled the first loss, under a table that says "settled". `TestLossThatUndoesASettlementOpensItsBooksAgain` is that story. |
| Compare the date of the settlement with the time that a recovery goes back to | No replica records that time. |
| Refuse a release at version 12 | The last release's nodes would not, and their late calls outlast the upgrade. A cluster that is held at 12 could not call at all after a loss. |
| Write the word into a table of version 12 | Nodes write only version 12 until it rises. An empty hold could stand for it, but old nodes would report that as a break. |

## Cost

A cluster that never had a loss pays nothing. Each loss after the first needs one more command.

A cluster that was ever restored or recovered at version 12 is unsettled from its upgrade, since nothing says otherwise. Upgraded hosts park its unnamed calls of mail and timers: all of them until the version rises, and then those of earlier work until `calls settle`.
Their deadlines run on. The earlier entry shrank from this, and left a double payment in its place. The changelog has the step.

A node of `5002eb52` that still hosts parks nothing. `restore --release-calls` still settles all, as its help says.
