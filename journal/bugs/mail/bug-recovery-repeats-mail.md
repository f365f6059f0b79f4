# After a forced recovery, a shard's mail was applied twice or not at all

`recovery_repeats_mail` and `recovery_repeats_changed_mail`. What their fix left has [a file of its own](../recovery/bug-recovery-repeats-late-mail.md).

**How it showed.** A shipment's shard was recovered from a replica that lacked two fees. The account, in another shard, had been charged for both.
The client sent them again, and the account was charged again. A timer whose turn is lost does the same with no client.

**Cause.** A receiver knows a repeat by its number, and a recovered sender starts a new block of numbers. It must, or new mail would be taken for old.

**Fix.** Mail carries a [cause](../recovery/bug-restore-pays-twice.md), which is the same when its turn is taken again. For each piece a receiver leaves a *stub*, a row that says what came for that cause.
It also keeps the digests of each sender's last 8 pieces for good. Mail of a new block is compared with both (`internal/journal/resent.go`).

- The same mail is dropped. If it is a question, its asker times out, which never meant that the question was not applied.
- Mail with the same cause and another body is [parked](../../../docs/actors.md#stuck-messages), and only an operator retries it. That happens when fees are sent again in another order, and so get other numbers.
  The receiver cannot tell whether the new body repeats the old ("charge this fee") or corrects it ("the total is now 800").

**What is left.** The plan names the shards and their slices, and says all of this.

- At first, mail that goes back to a message with `ForgetID` was applied again, and so was mail whose stub had expired. [Both are fixed](../recovery/bug-recovery-repeats-late-mail.md), except for the turns of earlier releases.
- *Mail to the recovered shard* that its lost turns had taken is gone. Its sender deleted it when those turns were committed, so it was on the lost disks alone.

**Tests.** `TestMailOfATurnThatIsTakenAgainAfterARecoveryIsAppliedOnce`, `TestBugRecoveryRepeatsChangedMail`, `TestMailOfARecoveredSenderIsAppliedOnce`,
`TestMailThatComesAgainWithAnotherBodyWaitsForAnOperator`, `TestRecoveredReceiverLosesOnlyTheMailOfItsLostTurns`.

**Cost.** Each turn for mail takes three SHA-256 sums, one of them of its body, and writes two more rows. Before compression each is about 40 bytes and the receiver's address, and it [stays for good](../recovery/bug-recovery-repeats-late-mail.md#cost).
The count of a sender's mail grows by up to 256 bytes. Once a sender has been recovered, each piece from it takes up to four more reads. The time is not measured.
Each changed piece needs an operator's decision, and holds up its sender's later mail to that actor until then. A body that holds the time is always changed.

**Attacked.** An independent reviewer looked for new mail that is dropped. Two pieces share a cause only if they come of one id and body, or of one timer's firing; ids outlive `End` and an erasure, and a restore keeps
the count of recoveries. The one case is a repeating timer: its next beats [count as the lost ones](../recovery/bug-restore-repeats-beats.md), so the receiver gets one piece for each beat that the
sender has counted. The plan now says so. Also, the first fix had only the 8 digests, and applied older mail, questions and changed mail twice; the stubs and the parking were added for those.
And the mail of [turns that a recovery keeps](bug-recovery-loses-kept-mail.md) was lost.
A second reviewer found that changed mail which an operator retried kept its cause, so that [what came of it was dropped](../calls/bug-recovery-drops-equal-call.md). That is fixed, with the like messages of one turn.
