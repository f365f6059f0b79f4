# After a forced recovery, mail waits for a release

## The problem

A forced recovery takes a shard back, so it may send mail again that others have applied. Five open bugs, each with a failing test, came of code that concluded what it could not know.

| The code concluded | Bug |
| --- | --- |
| Mail that resembles no forgotten message is new. | [`shared_work_with_another_body_repeats`](../bugs/mail/bug-shared-work-with-another-body-repeats.md) |
| If a sender has no note of a verdict on parked mail, there was none. | [`release_overrules_a_lost_verdict_behind_a_gap`](../bugs/mail/bug-release-overrules-a-lost-verdict-behind-a-gap.md) |
| The list that cluster version 11 made is complete. | [`loss_forgotten_before_the_upgrade_repeats`](../bugs/mail/bug-loss-forgotten-before-the-upgrade-repeats.md) |
| An actor with no record of an erasure has had none. | [`skip_shows_mail_erased_before_the_upgrade`](../bugs/mail/bug-recovery-brings-back-a-kept-erasures-data.md) |
| A loss that has no numbers can be left out of a count. | [`both_ends_forget_a_loss_from_before_the_upgrade`](../bugs/mail/bug-both-ends-forget-a-listed-loss.md) |

## The rules now

1. While a forgotten message is neither sent again nor released, all mail of recovered shards is parked, but for exact repeats (`unreleased.go`).
2. Mail that a recovery or a restore finds parked needs a new verdict (`verdicts.go`).
3. A shard that version 11 recovered, and that nobody released, lists untraced mail. A count that rests on that version is shown as unknown (`losses_inherited.go`).
4. While any mail is untraced, a skip keeps no body.

A shard that was never recovered runs none of this, and mail no longer carries a flag for timers. No speed was measured.

## Options

**Which mail to park.** Parking by body and name missed all 20 repeats of `TestSharedWorkThatComesAgainInAnotherFormIsParked`. Parking by route misses those for another actor.
Parking all of it was tried in df63b456, and undone for three harms. Each now has its answer:

| Harm | Answer |
| --- | --- |
| A retry gave a lost call a new key. | The retry of such mail takes the ordinary keys. |
| An erasure dropped news unseen. | It gets 503 until that mail is judged or released. |
| After the receiver's recovery, no release freed the route. | That is rule 2, and the list of parked messages says so. |

**How other shards learn of it.** df63b456 stored one more root for each slice. A list that version 12 made would lack that, and its hosts would answer "not listed".
Now a shard asks the slices whose roots it has copied, with an empty root. A host of version 12 takes that for "any message", which errs towards parking. Nothing new is stored.
The first attempt asked slice by slice. With 600 senders and one answer in 20 lost, news was still parked 5 s after the last repeat. One answer now covers the rest of a shard.

**How to know that mail was parked before a recovery.** A fencing token looked right, but another shard's recovery raises tokens too. The receiver's count has the epoch instead, in a field that version 12 has and ignores.
Mail that version 12 parked has none, so at a receiver that was ever recovered or restored it needs a verdict.

**Which shards version 11 recovered.** One that lacks the rows of version 12 is sure. But 5002eb52 added those and left no other sign, and most clusters come by way of it.
To doubt every shard that 5002eb52 has hosted would stop mail after each upgrade. So its shards are doubted only if the cluster has a hold without a date, which only version 11 leaves.

## Wrong guesses

- **That rule 2 only deleted code.** A recovered sender withdraws parked mail that it still has, and would have asked for ever once its receiver declined.
  Listing that mail as forgotten was wrong too: with `--traced` both copies were applied, in 2 of 76 cases. The sender now empties its own.
- **That the doubt of a skipped message says whether it may have been erased.** A listed root comes first, and hid the untraced mail. The sender's leave for the skip now says it.
- **That version 11's traced messages need no more rows.** Without them a wrong skip lost the true repeat, and a receiver's loss went unlisted.
  They are still written, once and before any mail leaves. What went is the matching of bodies, and the upgrade in the middle of a session.

## Cost

After a recovery that forgets mail, the recovered shards' mail waits for an operator, as calls do. Their questions may time out, and erasures of their receivers wait.
A second recovery or a restore in that time leaves one verdict to give for each route. The retry of such mail may give its calls new keys, so [those are parked](324-parking-calls-in-doubt.md).
