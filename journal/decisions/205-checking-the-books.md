# Checking the books after restores and recoveries

An independent check of [named calls](196-naming-calls.md), the hold, and [the scan for forgotten mail](199-a-scan-for-forgotten-mail.md), on real processes.

## What was run

Five nodes ran Parcelwise and a program of orders, ledgers and meters, against a provider that keeps books by key and replays its first receipt. A forced recovery came from killing one node,
going on for 300 messages, wiping two others, and bringing the first back. Clients then sent everything again, and a script played the operator. Each run took 40 to 90 s.

| Runs | What | Result |
| --- | --- | --- |
| 2 | 60 s of deadlines, cancellations, skips and spent retries, beside kills and pauses, with a provider that often acts and then fails | 15,286 calls. None of the 9,176 that ended with `MayHaveActed` false is in the books, and none is there twice. |
| 9 | 8 recoveries and 4 restores: alone, two in a row under one hold, and one after the other. A node was killed or paused during each release. One run split 32 shards into 64 under the hold. One paused the lost nodes and woke them after the recovery. | No call left under a hold. No order was paid twice (for `settle`, see below), and no mail applied twice. Every lost turn, and every ledger that lacked mail, was in a shard that the plan named. |
| 1 | The command of 3d76f26, and 20 calls that it left pending after the provider had acted | An upgrade and a restore each paid them once, and the restore held them. In other runs that command's `recover` held calls too, and it refused a new backup. |

Two older scripts, of a timer with a made-up name and of polling before a call, hold once they release the calls: 10 keys for 10 invoices.

## What was found

**A release of mail named no history.** One that came late, or twice, released a later recovery's mail, which nobody had seen. It now names the history of the list.
The shard's host checks that, and not the gateway, whose table may be old. It also refuses if its replica has been recovered more often than its table knows.

**Skipping a sum of beats lost later ones.** Three lost beats fire as one, whose message is parked. The fourth is dropped in place of the first, and the operator skips the sum: 4 beats were charged as 3.

| Option | |
| --- | --- |
| Drop nothing behind a parked sum | The outage usually adds beats to the sum, so neither a skip nor a retry is right. Left alone, it comes right by itself today. |
| Fire overdue beats one by one after a loss | If the lost turns had merged beats, those would be paid again under new names. |
| Undo the drops when the sum is skipped | The sender hears of the skip too late, if the last drop has just emptied the list. |
| **The skip asks the sender first** | The sender refuses if it has dropped a later beat, and otherwise saves that it will drop none. One lock orders the two. |

Only the last was built. Mail says whether its own turn stood for several beats, so a sum that a handler passes on through a timer of its own is not known as one.
If the timer stops halfway, the operator must retry the sum and take back what is still listed.

**The documented way to charge by beats under-billed.** One call for `t.Beats()` times the rate, named by `t.Due()`, passes for a repeat of the first lost beat. After a restore the provider had 33 of 35 beats, and after two recoveries 60 of 68.
The runtime cannot split a request. The documents now say to make one call or message for each beat. Half of the meters did so, and the provider had every one of their beats, once.

**`settle` can take a fee twice.** That was known, and thought to need a rare order. But the first run that sent the lost messages again in their first order met it: one account in ten paid 11,067 for 10,181,
since a settle overtook a fee's mail. With all fees before any settle, no account overpaid in eight runs.

| Option | |
| --- | --- |
| One debit at a time, always | A debit that hangs delays the next, in a cluster that has never lost anything. |
| One at a time while calls are held | Lost messages may be sent again after the release. |
| **One at a time once the cluster has had a restore or a recovery** | Handlers learn that from `t.AfterLoss()`. The same run then balanced to the cent. |

Settles that wait keep their own amounts, and are not merged. A provider whose receipts have no amount needs each repeat to ask for what it did the first time.
Such a provider still makes the account believe a repeat's new amount, unless an operator answers that call from the books.

It also takes one `settle` to go through each lost debit, so an account can stay open after several. The documents now say so.

## Not tried

Untraced mail and a lagging table on real processes, a recovery of the directory itself, `--old-folders`, cuts of the network, and large scans.

## The checker's model

One debit at a time failed six drills of restores in the simulator, whose checker expected every settle to set its amount aside at once. The model now has the
same rule, and knows a turn after a loss by its token. Without a loss it is as it was.
