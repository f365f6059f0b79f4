# A sender's recovery hid its receiver's later losses

`second_recovery_hides_lost_mail`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A shipment had lost three fees. Its account later lost three new charges, and the list had none.

**The cause.** Numbers were compared without their series, and the new series had used the same ones again.

**The fix.** The count is worked out from facts at both ends (`internal/journal/losses.go`). The sender notes where each series was abandoned, and which pieces since were dropped or judged. The receiver notes the numbers that it goes past, and no longer a count of them. An operator's verdict is lost with the receiver's turn, so the list says how many pieces had one.

**Test.** `TestLostMailIsCountedAcrossItsSendersRecovery`, `TestLostMailThatWasJudgedIsToldApart` and `TestBooksBalanceThroughDrawnRecoveriesAndReleases`.

**Cost.** It needs cluster version 12, and knows nothing of recoveries and releases before that.

**What is left.** The receiver alone still sees no gap there, so it does not park the next piece for its calls' keys.
