# A release left mail parked after its sender's second recovery

`release_leaves_mail_parked_after_a_second_recovery`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A message was parked as a possible repeat, and its sender's shard was recovered again, with no loss. `mail release` said that it would be applied within seconds. It stayed parked, and held up the two behind it.

**The cause.** The second scan listed the parked piece as forgotten, although its sender had it. The sender's own was then emptied as its repeat, so nothing could end the doubt. The cause is old, and reached plain new mail once [mail of other roots](bug-moved-timer-mails-twice-after-recovery.md) was doubted too.

**The fix.** A scan withdraws a piece that is parked for its sender's doubt, if the outbox has it under the same number, and then asks the receiver again. The piece leaves in the new series, and is judged afresh.

To readmit the parked piece whenever its emptied twin is cleared would have dropped the only copy with a body.

**Test.** `TestReleaseAppliesMailThatWasParkedBeforeASecondRecovery`. `TestParkedMailThatItsSenderHasLostOutlastsASecondRecovery` shows that an only copy stays.

**Cost.** The scan waits for one write at the receiver for each such piece, and the message gets a new id. It needs cluster version 12.

**What is left.** A piece that is parked behind its receiver's own gap is not withdrawn. If its sender is recovered meanwhile, it needs a retry by hand.
