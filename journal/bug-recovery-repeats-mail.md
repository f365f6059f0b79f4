# After a forced recovery, a shard's mail was applied twice or not at all

`recovery_repeats_mail`, and `recovery_repeats_changed_mail`, which is **open**.

**How it showed.** A shipment's shard was recovered from a replica that lacked two fees. The account, in another shard, had been charged for both.
The client sent them again, and the account was charged again. A timer whose turn is lost does the same with no client.

**Cause.** A receiver knows a repeat by its number, and a recovered sender starts a new block of numbers. It must, or new mail would be taken for old.

**Fix.** Mail carries a [cause](bug-restore-pays-twice.md), which is the same when its turn is taken again. With its count of a sender's mail, a receiver now keeps the digests
of the cause, name and body of the last 8 pieces. When numbers of a new block arrive it sets those aside, and drops any mail that matches one (`internal/journal/resent.go`).

**What is left.** The plan names the shards and their slices, and says all of this.

- *Mail that comes out with another body* is applied again, as when fees are sent again in another order and so get other numbers. The receiver cannot tell whether the
  new body repeats the old ("charge this fee") or corrects it ("the total is now 800"). To drop it would lose a message in the second case. `TestBugRecoveryRepeatsChangedMail` shows it.
- *More than 8 pieces* from one sender to one receiver among the lost turns: the earlier ones are applied again. A row for each piece of mail would close that, at the cost of as many
  rows as there is mail, for good. We did not try it. The same goes for questions, whose asker waits for a new answer.
- *Mail to the recovered shard* that its lost turns had taken is gone. Its sender deleted it when those turns were committed, so it was on the lost disks alone.

**Tests.** `TestMailOfATurnThatIsTakenAgainAfterARecoveryIsAppliedOnce`, `TestRecoveredReceiverLosesOnlyTheMailOfItsLostTurns`.

**Cost.** Each turn for mail takes a SHA-256 of its body and one more read of a row that it has just read. That row, which the turn also writes, grows by 16 bytes for each piece
up to 128, and by as much again once the sender has been recovered. The time is not measured.
