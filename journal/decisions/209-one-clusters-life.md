# One cluster's life, and the broad checks at version 11

An independent check of the feed, the planned stop, the sweep and named calls together, on real processes. Each had its own tests, but nothing had played them in the order in which a user meets them.
The machine was crowded throughout: the load average was 70 to 240, and these runs shared four cores.

## The life

[`test/life`](../../test/life) has `3d76f26` take 246,000 fees and timers on three nodes with keys. Under load, one node is upgraded by mistake and rolled back. Then all stop, with debits that the provider has taken and not
answered, and one node comes back late. While the sweep runs there follow a new node with splits, and two rounds of a kill, a pause, a wiped disk, a cut and a kill of all.
Six readers follow the feed: in halves that become quarters, with states, from copies, and from the present. The feed also gets 28 bad or odd requests, and tokens that are wrong, narrow or revoked.

The check replays every history by the contract. Each message must have had one turn, each fee one charge, and each timer one firing or a pending row. The provider's books must equal the fees, and each reader's turns, states and copies must be those of the histories.

| Run | Messages | Result |
| --- | --- | --- |
| 1 | 101,612 | One reader failed, by a mistake of the test's. No shard split, and the sweep ended by the third fault, so the test was given fewer shards and more rows. |
| 2 | 262,048 | Held. All ten faults fell within the sweep. |
| 3, with `-mid-move`: all killed just after the old release had split a shard | 260,613 | Held. |
| 4 | 265,318 | Held. |
| 5, on the code of some minutes later | 267,374 | Held. |

No timer was more than 8 s late. A script that is not kept took a backup during the sweep, went on, and restored it. Old cursors got 410, no call left through a kill and a kill of all, and after the release the books were right to the cent.

## The existing checks

| Check | Result |
| --- | --- |
| `keelhaul chaos`, seed 810158 | Stopped after 46 faults by an outdated scenario: on five nodes a rebooted node is now ready while some of its replicas wait, and says so in `awaits_vouch`. The scenario now takes that on more than three nodes. The stop skipped the testbed's upgrade, so the messages that waited for it counted as violations. |
| The same seed again, and seeds 700943 and 700944 | All 22 checks held, over 70 and 107 faults. |
| `make promises`, seed 31 and the edges | All held but `health`. `keelhaul_host_calls_unanswered_total` had no series until its first rise, which Prometheus would miss; that is fixed. And a node has 360 series, where `3d76f26` had 337 and the manual said about 250. The manual and the check now say about 350. |
| Audit `three-restarting` | Held. |
| Audit `recover`, `upgrade` | Failed on late answers alone: 1 and 25, within seconds of a kill of all, with processes waiting about 5 s for a core. |
| Audit `backup` | Failed on `settle`, as below, and on late answers. With the audit mended, one run failed on late answers alone and one held. |

We suspected that nodes had become slower to start. They have not: each takes about 0.2 s of a core in both releases. And when both played `backup` side by side, it was `3d76f26` that answered late.

## What the audit had not seen

`backup` restores, releases the calls unseen, and sends the lost messages again from 32 senders. It failed with "two debits under one key", since a restored account now uses its debits' keys again, mostly for other amounts.
It had held at `3d76f26`, so this looked like a regression. But the check leaves out each lost debit whose key is not used again. Adding up the provider's whole books gives:

| | Taken beyond the fees | By account |
| --- | --- | --- |
| `3d76f26`, two runs | 33% and 35% | 27% to 47% |
| Named debits, and successes with no amount | 10% | -2% to 24% |
| Named debits, and receipts, two runs | 0 | 0 |

So names are better in this story, and right only with receipts. Without them an account can now also be collected too little, while it says that it is settled. That is open, as `settle_trusts_a_bare_success`.
No name can mend it, since only the provider knows what it took.

The audit's provider now gives a receipt when a key comes again for another amount, and answers as before otherwise. The check allows another amount only for a debit between the backup and the restore, and a credit only as far as a repeat asked for less.
It still does not count a lost debit whose key is never used again.

`settle` was then changed to have one debit at a time after a loss. On that code `backup` failed 14 times on the check's old model, which was given the same rule, and the same record then held.
In that run the provider took 0.5% more than the restored accounts were charged, on two accounts of eight. Those had not caught up with the old cluster, since only answered sends are sent again: the provider had exactly what the old cluster had charged them.

## Not tried

Forced recoveries beside readers, the edge of the retention, the client libraries, states of other programs than Parcelwise, and most of the audit's plans and the recorder's seeds.
