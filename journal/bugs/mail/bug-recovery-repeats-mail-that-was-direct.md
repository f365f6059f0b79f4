# After a forced recovery, mail that had come directly was applied again by way of another actor

`recovery_repeats_mail_that_was_direct`.

**Who found it.** One of our testers, attacking the fix for [another kind of mail](bug-recovery-repeats-mail-behind-made-up-keys.md#another-kind-of-mail).

**How it showed.** An invoice mailed its ledger directly before a cut-off time, and by way of a clerk after it, or the reverse. A recovery lost its turn, and the client sent again after the cut-off. All 10 fees were booked twice, and nothing was parked.

**The cause.** A receiver left the sender's own hop out of the trail that it remembered and checked, since direct mail is known by its scope. But the clerk's mail has another scope, so nothing linked the two.

**The fix.** A receiver also remembers the second number of the sender's own hop (`internal/journal/scope_trail.go`). Direct mail is checked against the numbers that came by way of others, and that mail against both.
Two direct pieces are still compared only by scope and cause, which are exact. An operator's retry of a direct piece speaks for that turn alone.
The new check can only park, and only if two epochs have used one number. That takes a lost turn, so it parks nothing in a cluster that was never recovered, nor after a restore.

**Test.** `TestBugRecoveryRepeatsMailThatWasDirect`. On real nodes, 20 invoices also took 1,500 turns each, mailing by either route or both, through a kill, and through a restore of a backup from their midst. Each fee was booked once, and none was parked.

**Cost.** Cluster version 8, with no new field. A receiver keeps one more row, for the actor's life, for each scope and name of mail that it gets. It holds an epoch and two numbers for each epoch seen.
That is a row for each piece straight from a client's turn, as Parcelwise's fees are, beside the three that it left before. A piece has two more rows looked up, and one more for each earlier hop. The time and the bytes on disk are not measured.
If a turn that mails a receiver both directly and by way of another is lost and taken again, a sound piece may be parked: one by the second route that had not arrived before the repeat by the first.

**What is left.** The cases of [`recovery_repeats_mail_off_its_trail`](bug-recovery-repeats-mail-behind-made-up-keys.md#what-is-left) hold here too. A turn has no second number if it was taken before version 8, or has over 4,096 messages and timers.
