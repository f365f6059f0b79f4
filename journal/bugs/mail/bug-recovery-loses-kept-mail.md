# A turn that a recovery kept was acknowledged, and its mail never applied

`recovery_loses_kept_mail`

**How it showed.** A host was cut off with a fee that it could not commit. Its successor took another fee, whose charge got the same number in the mail, and was lost.
`recover` [kept the first fee](../recovery/bug-recovery-keeps-uncommitted-turns.md), and a retry was told that it was applied. The account took its charge for a repeat, and the plan had not said that mail could be lost so.

**Cause.** A receiver knew a repeat by its number alone. A recovered sender numbers new mail in a new block, but the mail of kept turns has its numbers already.

**Fix.** A receiver [notes](bug-recovery-repeats-mail.md) which cause each number had. If a number comes again with another cause, it sets its count back to there, and judges the rest of that block by cause,
as it does mail that is sent again. So the kept mail is applied in order, and none of it twice. Kept mail with a random cause cannot be judged, and is parked for an operator.
Without a recovery a number never has two causes, and a stub that is missing changes nothing.

**Tried.** To keep the numbers beside the last 8 digests needs no new rows, and passed the first test. But it would miss a ninth piece, let later mail overtake, and apply twice a piece that the lost host had sent under an earlier number.

**What was left.** If the recovery came more than the retention after the lost turn, the stub was gone and the mail was dropped. Stubs [are now kept](../recovery/bug-recovery-repeats-late-mail.md).

**Tests.** `TestBugRecoveryLosesKeptMail`, `TestKeptMailThatCameUnderAnotherNumberIsNotAppliedAgain`, `TestMailOfARecoveredSenderIsAppliedOnce`, `TestKeptMailWithARandomCauseWaitsForAnOperator`.

**Cost.** That of the stubs, and up to four reads for each piece that a relay repeats. The last bit of a cause now says whether it is random.
